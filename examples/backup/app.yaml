# A dump each night. The last 30 are kept in this job's data directory, and dump.sql is the newest.
# They must outlive the database's machine, so the cluster puts a stateful job on another machine
# than the app that it needs, if it has one. Fetch a dump to the ground now and then too.
kind: Job
metadata: {name: backup}
spec:
  targets: {clusters: [mars]}
  artifact: ./etc
  env: {PGSERVICEFILE: pg_service.conf, PGSERVICE: backup}
  schedule: "30 2 * * *"
  stateful: true
  needs: {db: 1}
  secrets: {PGPASSWORD: {env: DB_PASSWORD}}
  command: [sh, dump.sh]
