set -eu
pg_dump "postgresql://$LODESTAR_SERVICE_DB" -f "$LODESTAR_DATA/draft"
cd "$LODESTAR_DATA"

# A database that has lost its machine comes back empty. Its dumps must not push out the good ones.
if ! grep -q '^CREATE TABLE' draft; then
	echo "the database has no tables, so the earlier dumps stay; restore it from dump.sql"
	exit 1
fi

name=dump-$(date -u +%Y%m%dT%H%M%SZ).sql
mv draft "$name"
ln -sf "$name" dump.sql
ls -r dump-*.sql | grep -vxF "$name" | tail -n +30 | xargs -r rm
