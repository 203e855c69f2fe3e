#!/usr/bin/env python3
"""A replica does not return with no alert to its old data on a machine that the crew had retired.
Out of contact, the crew retires a dead machine, and the replica takes writes on the other. That one and the controllers then lose their disks, and the first returns.
With TRIGGER=0 the ground has heard of the retirement."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f = Rig(machines=2)
f.runs(script='cd "$LODESTAR_DATA"; touch rows; exec sleep 3600', stateful=True)
old = starts()[0][0]
(f.data('db', old) / 'rows').write_text('monday\n')
time.sleep(3)
f.off(M[old], *[RELAY] * TRIGGER)
need(f.crew(f.site[0], 'retire', old).returncode == 0, 'the machine was not retired')
need(until(lambda: len(starts()) == 2, 60), 'the replica did not move')
(f.data('db', 1 - old) / 'rows').write_text('monday tuesday\n')
time.sleep(8)
lost = [node for node in f.site if node != M[old]]
f.off(*lost, *[RELAY] * (not TRIGGER))
f.wipe(*lost)
f.on(*f.site, RELAY)
alerted = lambda: re.findall(r'data-[a-z-]+', f.alerts())
need(until(lambda: len(starts()) > 2 or alerted(), 150), f.status)
until(alerted, 25)
f.show()
now = starts()[-1][0]
finish(alerted(), f'the replica last had monday and tuesday; it has run on machines {[m for m, _, _ in starts()]}, and now has {text(f.data("db", now) / "rows")!r}; data alerts: {alerted()}')
