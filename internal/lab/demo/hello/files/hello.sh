cat greeting.txt || exit 1
exec sleep infinity
