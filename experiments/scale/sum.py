#!/usr/bin/env python3
"""Add up the marks.json files that play.py's keepers wrote."""
import json, sys

runs = [json.load(open(name)) for name in sys.argv[1:]]
print("peak MB", [round(r["last"]["peak"]) for r in runs], "term", max(r["last"]["term"] for r in runs), "refused", sum(r["last"]["refused"] for r in runs))
print("whole epoch:", *(f"{key}={sum(r['archived'][key] for r in runs):.0f}" for key in ("cpu", "read", "written")), f"archived at {runs[0]['archived']['t']:.0f} s")
if all("voted" in r for r in runs):
    print("seal to last vote:", *(f"{key}={sum(r['voted'][key] - r['before'][key] for r in runs):.1f}" for key in ("cpu", "read", "written")))
