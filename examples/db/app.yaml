# Debian's PostgreSQL, as the machines have it installed. The release holds only its access rules, and a script.
metadata: {name: db, version: "1"}
spec:
  targets: {clusters: [mars]}
  artifact: ./etc
  stateful: true
  env: {PATH: "/usr/lib/postgresql/15/bin:/usr/bin:/bin"}
  secrets: {PGPASSWORD: {env: DB_PASSWORD}}
  files:
    password: {text: $(PGPASSWORD)}
    postgresql.conf:
      text: |
        listen_addresses = '*'
        port = $(PORT)
        unix_socket_directories = ''
        max_connections = 20
  hooks:
    beforeRollout: [sh, -c, 'test -d "$HOME/pg" || initdb -D "$HOME/pg" -U admin --pwfile "$LODESTAR_FILES/password"']
  restore: {from: backup/dumps, command: [bash, load.sh]}
  command: [postgres, -D, $(LODESTAR_DATA)/pg, --config_file=$(LODESTAR_FILES)/postgresql.conf, --hba_file=pg_hba.conf]
  health: {exec: [pg_isready, -h, 127.0.0.1, -p, $(PORT)]}
  stop: {signal: SIGINT, grace: 5m}
  rollout: {deadline: 1h, onFailure: hold}
