# Makes the database anew from a dump. No client can reach it until the load is whole.
set -eu
initdb -D "$HOME/pg" -U admin --pwfile "$LODESTAR_FILES/password" --no-sync # Lodestar syncs it at the end
pg_ctl -D "$HOME/pg" -t 3600 -o "-c listen_addresses= -c fsync=off -k $TMPDIR" start
psql -h "$TMPDIR" -U admin -d postgres -q -1 -v ON_ERROR_STOP=1 -f "$LODESTAR_RESTORE"
pg_ctl -D "$HOME/pg" -t 3600 stop
