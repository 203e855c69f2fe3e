set -eu
# pg_dump would leave out the roles, and all databases but one.
pg_dumpall -d "postgresql://$LODESTAR_SERVICE_DB" -f "$LODESTAR_DATA/draft"
cd "$LODESTAR_DATA"

# The dumps of a database that is empty must not push out the good ones.
if ! grep -q '^CREATE TABLE' draft; then
	echo "the database has no tables, so the earlier dumps stay"
	exit 1
fi

name=dump-$(date -u +%Y%m%dT%H%M%SZ).sql
mv draft "$name"
ln -sf "$name" dump.sql
cp "$name" "$LODESTAR_OUTBOX/dumps/.draft"
mv "$LODESTAR_OUTBOX/dumps/.draft" "$LODESTAR_OUTBOX/dumps/$name"
ls -r dump-*.sql | grep -vxF "$name" | tail -n +30 | xargs -r rm
