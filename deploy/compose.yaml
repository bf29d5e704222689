# Six keepers with two backups, a relay and a host on one machine. docs/deployment.md says how to use it.
name: assay

x-image: &image
  image: assay
  # The service "found" builds the image. A registry's image of this name would be a stranger's.
  pull_policy: never
  read_only: true
  security_opt: ["no-new-privileges:true"]

x-node: &node
  <<: *image
  restart: unless-stopped
  cap_drop: [ALL]
  depends_on: {found: {condition: service_completed_successfully}}

x-keeper: &keeper
  <<: *node
  command: [keeper, --keys, keys, --data, data, --backup, /mnt/backup/record]
  # The default is three quarters of the machine's memory, which these nodes share.
  environment: {ASSAY_MEMORY: 1GiB}

services:
  # Founds the network once, and gives each node only its own secrets.
  # It is root so that it can hand the new volumes to the image's user.
  found:
    <<: *image
    build: {context: .., dockerfile: deploy/Containerfile, args: {VERSION: "${VERSION:-}"}}
    user: "0:0"
    healthcheck: {disable: true}
    entrypoint: [sh, -euc]
    command:
      - |
        test -e founded && exit
        printf 'name,weight,balance,key\nfirst,1000,1000000000,%s\n' "$$(assay host init --dir /mnt/host)" >hosts.csv
        assay init --deal --hosts hosts.csv --relay relay:7400 --backup /mnt/backup-a/record --backup /mnt/backup-b/record \
          --sites a,a,b,b,c,c,a ${INIT_FLAGS:-} \
          keeper-1:7400 keeper-2:7400 keeper-3:7400 keeper-4:7400 keeper-5:7400 keeper-6:7400
        for keeper in keeper-?; do
          mv $$keeper/keys $$keeper/data /mnt/$$keeper
          cp network.json genesis.bin /mnt/$$keeper
          rm -r $$keeper
        done
        mv relay-1 /mnt/relay/keys
        cp network.json /mnt/relay
        cp network.json /mnt/host
        chown -R "$$(stat -c %u:%g .)" . /mnt/*
        touch founded
    volumes:
      - operator:/data
      - keeper-1:/mnt/keeper-1
      - keeper-2:/mnt/keeper-2
      - keeper-3:/mnt/keeper-3
      - keeper-4:/mnt/keeper-4
      - keeper-5:/mnt/keeper-5
      - keeper-6:/mnt/keeper-6
      - relay:/mnt/relay
      - host:/mnt/host
      - backup-a:/mnt/backup-a
      - backup-b:/mnt/backup-b

  keeper-1: {<<: *keeper, volumes: ["keeper-1:/data", "backup-a:/mnt/backup"]}
  keeper-2: {<<: *keeper, volumes: ["keeper-2:/data", "backup-b:/mnt/backup"]}
  keeper-3: {<<: *keeper, volumes: ["keeper-3:/data", "backup-a:/mnt/backup"]}
  keeper-4: {<<: *keeper, volumes: ["keeper-4:/data", "backup-b:/mnt/backup"]}
  keeper-5: {<<: *keeper, volumes: ["keeper-5:/data", "backup-a:/mnt/backup"]}
  keeper-6: {<<: *keeper, volumes: ["keeper-6:/data", "backup-b:/mnt/backup"]}

  relay:
    <<: *node
    command: [relay, --keys, keys]
    environment: {ASSAY_MEMORY: 1GiB}
    volumes: ["relay:/data"]

  host:
    <<: *node
    command: [host, --dir, ., --cores, "${HOST_CORES:-2}"]
    volumes: ["host:/data"]

  # Runs one command with the operator's keys: docker compose run --rm operator status
  operator:
    <<: *image
    profiles: [tools]
    cap_drop: [ALL]
    healthcheck: {disable: true}
    # The root file system is read-only, and an export from the backup may need a temporary folder.
    environment: {TMPDIR: /data}
    volumes: ["operator:/data", "backup-a:/mnt/backup-a", "backup-b:/mnt/backup-b"]

# Payments wait for both backups, and no keeper can write both. To outlive this machine, make them other machines' volumes, with driver_opts.
volumes: {operator: {}, backup-a: {}, backup-b: {}, keeper-1: {}, keeper-2: {}, keeper-3: {}, keeper-4: {}, keeper-5: {}, keeper-6: {}, relay: {}, host: {}}
