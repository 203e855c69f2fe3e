# A dump each night, kept in this job's data directory.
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
  command: [pg_dump, "postgresql://$(LODESTAR_SERVICE_DB)", -f, $(LODESTAR_DATA)/dump.sql]
