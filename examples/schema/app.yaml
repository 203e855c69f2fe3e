# A migration. It runs once for each generation, so once whenever its SQL changes.
kind: Job
metadata: {name: schema}
spec:
  targets: {clusters: [mars]}
  artifact: ./sql
  needs: {db: 1}
  secrets: {PGPASSWORD: {env: DB_PASSWORD}}
  command: [psql, "postgresql://admin@$(LODESTAR_SERVICE_DB)/postgres", -1, -v, ON_ERROR_STOP=1, -f, schema.sql]
