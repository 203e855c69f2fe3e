# A dump each night. The last 30 are kept in this job's data directory, and dump.sql is the newest.
# They must outlive the database's machine, so on a real cluster give the two apps different
# machines, as with machines: {role: archive} here, and fetch a dump to the ground now and then.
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
