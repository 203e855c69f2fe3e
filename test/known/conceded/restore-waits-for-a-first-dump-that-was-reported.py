#!/usr/bin/env python3
"""A site loses its disk while the first dump of a box is on its way, as the ground knows. Its replica waits, and does not start empty (docs/restore.md). N=3: three controllers. TRIGGER=0: the dump had come home."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from rig import *
E = os.environ.get
DB = dict(script="cd \"$LODESTAR_DATA\"; [ -e rows ] || echo nothing > rows; exec sleep 3000", stateful=True, outbox={"dumps": {}},
          restore={"from": "db/dumps", "command": ["sh", "-c", "head -n1 $LODESTAR_RESTORE > $LODESTAR_DATA/rows"]})
rows = lambda: text(f.data("db", 0) / "rows")
f = Rig(int(E('N', 1)), 1, speed=int(E('SPEED', 3)))
f.up()
f.runs('v1', **DB)
run('ip', 'link', 'set', 'lo', 'mtu', '1500')
run('nft', '-f', '-', input='table inet slow {\nchain out {\ntype filter hook output priority 0;\n' + ''.join(f'meta skgid {f.group(n)} ip daddr {hosts(20, 1)[0]} limit rate over 300 kbytes/second drop\n' for n in f.site) + '}\n}\n')  # a slow link
f.put('db/dumps', 'tuesday', b'tuesday\n' + os.urandom((20 << 20) if TRIGGER else 1))
time.sleep(12)
f.say("outbox")
need(('tuesday' in f.listed('db/dumps')) != TRIGGER, 'the link has another speed')
for again in range(2 if E('TWICE') else 1):
    f.new_disk(*f.site)
    until(lambda: rows() or not again and 'data-in-doubt' in f.data_alerts(), 55)
    time.sleep(6)
    f.show(("outbox",), ('events', 'db'))
    print('after a loss:', rows(), f.data_alerts(), flush=True)
finish(rows() in (None, 'tuesday'), f'the replica has {rows()}; alerts: {f.data_alerts()}; the ground lists {f.listed("db/dumps")}')
