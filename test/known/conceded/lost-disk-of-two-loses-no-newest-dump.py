#!/usr/bin/env python3
"""A dump that a site of two computers has taken is restored after one lost disk, though the second computer was off meanwhile. It is right too if it was not taken. With TRIGGER=0 the second stays on. DISCARD=1 frees the ground's disk first."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from rig import *

f = Rig(1, 2).up()
f.must(machine(0), 'drain', '1')
DB = dict(script='cd "$LODESTAR_DATA"; [ -e rows ] || echo nothing > rows; exec sleep 3000', stateful=True, outbox={'dumps': {}},
          restore={'from': 'db/dumps', 'command': ['cp', '$(LODESTAR_RESTORE)', '$(LODESTAR_DATA)/rows']})
f.runs('v1', **DB)
f.must(machine(0), 'enlist', '1')
f.put('db/dumps', 'monday', 'monday\n')
need(until(lambda: 'monday' in f.listed('db/dumps'), 40), 'the dump did not come home')
if TRIGGER:
    f.power_off(machine(1))
f.put('db/dumps', 'tuesday', 'tuesday\n', taken=False)
if not until(lambda: not (f.folder('db/dumps') / 'tuesday').exists(), 30):
    finish(TRIGGER, 'the file was not taken')
need(until(lambda: 'tuesday' in f.listed('db/dumps'), 40), 'the dump did not come home')
time.sleep(3)
if os.environ.get('DISCARD'):  # as docs/outbox.md advises, after a download
    f.say('outbox', 'discard', 'db/dumps', '--through', '2')
f.new_disk(machine(0))
if TRIGGER:
    f.start(machine(1))
rows = lambda: text(f.data('db', 0) / 'rows') or text(f.data('db', 1) / 'rows')
need(until(lambda: rows() or 'data-in-doubt' in f.out('alerts'), 100), f.status)
until(rows, 30)
f.show(('outbox', 'list', 'db/dumps'))
finish(rows() == 'tuesday', f'the newest dump was tuesday; the replica has {rows()}; alerts: {f.data_alerts()}; the ground lists {f.listed("db/dumps")}')
