#!/usr/bin/env python3
"""With one of three controllers dead, a new replica is restored after a power cut, with no person. With TRIGGER=0 all three return."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from rig import *

f = Rig(3, 2).up()
DB = dict(script='cd "$LODESTAR_DATA"; [ -e rows ] || echo nothing > rows; exec sleep 3000', stateful=True, outbox={'dumps': {}},
          restore={'from': 'db/dumps', 'command': ['cp', '$(LODESTAR_RESTORE)', '$(LODESTAR_DATA)/rows']})
f.runs('v1', **DB)
first = noted()[0][0]
f.put('db/dumps', 'monday', 'monday\n', n=first)
need(until(lambda: f.listed('db/dumps'), 40), 'the dump did not come home')
time.sleep(5)
f.power_off(*f.site)
f.start(*[n for n in f.site if n != controller(2) or not TRIGGER])
need(until(lambda: len(noted()) > 1, 60), f.status)
f.sent('v1', replicas=2, **DB)
rows = lambda: text(f.data('db', 1 - first) / 'rows')
until(rows, 60)
f.show()
finish(rows() == 'monday', f'two controllers and the ground have the dump; the new replica has {rows()}; alerts: {f.data_alerts()}')
