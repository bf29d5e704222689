#!/usr/bin/python3
"""Usage: load.py DATABASE_URL [FLAGS OF assay follow]

Copies the verified feed into PostgreSQL. Kill it at any point and start it again: each
item is stored with its cursor, and in order, so the table itself says where to go on.
"""
import json
import os
import subprocess
import sys

import psycopg

SCHEMA = """
create table if not exists feed (cursor text collate "C" primary key, item jsonb not null);
create or replace view lines as select cursor, l.* from feed, jsonb_to_record(item)
  as l(epoch bigint, host text, name text, kind text, amount bigint, total bigint, "order" text)
  where item->>'type' = 'line';
create or replace view accounts as select distinct on (host) host, total::numeric from lines order by host, cursor desc;
"""
# A loader that was killed may still have a commit under way, so an item may be there already.
INSERT = "insert into feed select item->>'cursor', item from unnest(%s::jsonb[]) as item on conflict do nothing"

with psycopg.connect(sys.argv[1], autocommit=True) as db:
    db.execute(SCHEMA)
    [(cursor,)] = db.execute("select coalesce(max(cursor), '') from feed")
    with subprocess.Popen(["assay", "follow", "--json", "--cursor", cursor, *sys.argv[2:]], stdout=subprocess.PIPE) as follow:
        assert follow.stdout
        try:
            unfinished = b""
            while chunk := os.read(follow.stdout.fileno(), 1 << 20):
                *items, unfinished = (unfinished + chunk).split(b"\n")
                # A database in SQL_ASCII refuses a character that is escaped.
                db.execute(INSERT, [[json.dumps(json.loads(item), ensure_ascii=False) for item in items]])
        except BaseException:
            follow.kill()
            raise
sys.exit(follow.returncode)
