# A dump each night. Each goes to the ground, and the database is restored from the newest if it loses its machine.
# The last 30 also stay in this job's data directory, for a crew that needs an older one.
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
  outbox: {dumps: {keep: 30}}
  command: [sh, dump.sh]
