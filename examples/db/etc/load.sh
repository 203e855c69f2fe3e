# Makes every database and role anew from a dump. No client can reach it until the load is whole.
set -euo pipefail
initdb -D "$HOME/pg" -U admin --pwfile "$LODESTAR_FILES/password" --no-sync # Lodestar syncs it at the end
pg_ctl -D "$HOME/pg" -t 3600 -o "-c listen_addresses= -c fsync=off -k $TMPDIR" start
# initdb has made the role admin already, and its password must stay the secret of today.
sed -e '1,/^\\connect /{' -e '/^CREATE ROLE admin;$/d' -e '/^ALTER ROLE admin WITH /d' -e '}' "$LODESTAR_RESTORE" |
	psql -h "$TMPDIR" -U admin -d postgres -q -v ON_ERROR_STOP=1 -f -
pg_ctl -D "$HOME/pg" -t 3600 stop
