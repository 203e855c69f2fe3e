#!/usr/bin/env python3
"""A new stateful app's replica does not start empty with no alert when its machine is put back from an earlier image, and the controllers lose their disks.
The ground saw the install arrive, staged for a time that has long passed, but not that it ran. With TRIGGER=0 the machine's disk is empty too."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f = Rig()
f.runs(name='first')
f.image(M[0])
f.send(script='cd "$LODESTAR_DATA"; touch rows; exec sleep 3600', stateful=True, flags=(*DAVIS, '--at', stamp(f.now(minutes=6))))
f.runs(name='other')
need(not starts(), 'it began too soon')
f.off(RELAY)
need(until(starts, 40), f.status)
(f.data() / 'rows').write_text('monday\n')
time.sleep(10)
f.off(*f.site)
f.wipe(*f.site)
if TRIGGER:
    os.rename(f'{f.home(M[0])}.image', f.home(M[0]) / 'data')
f.on(*f.site, RELAY)
alerted = lambda: re.findall(r'data-[a-z-]+', f.alerts())
need(until(lambda: len(starts()) > 1 or alerted(), 120), f.status)
until(alerted, 25)
f.show()
finish(alerted(), f'the stateful replica had a row, and now runs on {text(f.data() / "rows")!r}; data alerts: {alerted()}')
