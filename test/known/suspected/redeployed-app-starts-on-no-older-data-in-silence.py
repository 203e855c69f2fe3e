#!/usr/bin/env python3
"""An app that is removed and deployed again does not start on older data unsaid, while the machine with its latest data reboots.
It is not stateful. It ran on one machine, was drained to the other, and wrote there. Waiting, an alert, or a note in status about the data is right.
With TRIGGER=0 both machines are up."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f, APP = Rig(machines=2), 'cd "$LODESTAR_DATA"; touch rows; exec sleep 3600'
f.runs(script=APP)
first = starts()[0][0]
(f.data('db', first) / 'rows').write_text('monday\n')
f.call('machines', 'drain', 'davis', first)
need(until(lambda: len(starts()) == 2, 40), f.status)
(f.data('db', 1 - first) / 'rows').write_text('monday tuesday\n')
time.sleep(4)
f.call('machines', 'enlist', 'davis', first)
f.call('remove', 'db', *DAVIS)
need(f.wait() == 0, f.status)
if TRIGGER:
    f.off(M[1 - first])
said = f.send(script=APP)
if not until(lambda: len(starts()) == 3, 30) and TRIGGER:
    f.on(M[1 - first])
need(f.wait() == 0, f.status)
if M[1 - first] not in f.running:
    f.on(M[1 - first])
time.sleep(15)
f.show()
rows, told = text(f.data('db', starts()[-1][0]) / 'rows'), 'data' in said.stdout + said.stderr + f.status() + f.alerts()
finish(rows == 'monday tuesday' or told, f'the app had monday and tuesday at its removal, and now runs on {rows!r}, with both machines up; anything said of its data: {told}')
