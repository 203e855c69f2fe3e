#!/usr/bin/env python3
"""`outbox get` brings the files that are still home, though `keep` deletes the oldest just after it has listed them.

A proxy holds the listing until the next file has come, as a slow line may. With no proxy, 1 of 150 failed so. TRIGGER=0 keeps all files."""
import pathlib, sys
sys.dont_write_bytecode = True
sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1]), str(pathlib.Path(__file__).resolve().parents[1] / 'connectors/lib')]
from common import *
f = Hand(speed=20, clusters=[{'name': 'davis', 'node': 3, 'machines': 1, 'quota': '1GB', 'addresses': hosts(30, 1)}]).up()
script = f'''cd $LODESTAR_OUTBOX/dumps; put() {{ echo $1 > .d; mv .d $1; while [ -e $1 ]; do sleep .1; done; }}
    put oldest; sleep 2; for n in $(seq 59); do echo $n > .$n; done; for n in $(seq 59); do mv .$n dump$n; done; until [ -e {TMP}/go ]; do sleep .1; done; put newest; exec sleep 9999'''
need(f.deploy(outbox={'dumps': {'keep': 60} if TRIGGER else {}}, command=['sh', '-c', script]) == 0, 'hello did not run')
home = lambda: {file['name'] for file in f.json('outbox', 'list', 'hello/dumps', '--cluster', 'davis')}
need(until(lambda: [b for b in f.json('outbox') if b['home']['files'] == 60], 60), 'the files did not come home')
def slow(method, path, body):
    """Holds the first listing, and hangs up on the command's further tries at it."""
    if '/outboxes/files' in path and (TMP / 'go').exists():
        return True
    if '/outboxes/files' in path:
        (TMP / 'go').touch()
        until(lambda: 'newest' in home(), 20)
line = proxy(f, slow)
done = f.call('outbox', 'get', 'hello/dumps', '--cluster', 'davis', '--out', TMP / 'got', env=line, check=False)
got = {p.name for p in (TMP / 'got').glob('dump*')}
finish(done.returncode == 0 and len(got) == 59, f'exit {done.returncode}, with {len(got)} of the 59 files that stayed home: {done.stderr}')
