#!/usr/bin/env python3
"""A stateful replica does not start empty with no alert, even if its cluster lost every disk before the ground heard that it ran.
The app ran without data at first. The ground saw the generation that makes it stateful arrive, staged for a time that has long passed.
With TRIGGER=0 the ground hears that it ran."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f = Rig()
f.runs('v1')
f.send('v2', script='cd "$LODESTAR_DATA"; touch rows; exec sleep 3600', stateful=True, flags=(*DAVIS, '--at', stamp(f.now(minutes=6))))
f.runs(name='other')
need(len(starts()) == 1, 'it began too soon')
if TRIGGER:
    f.off(RELAY)
need(until(lambda: len(starts()) == 2, 40), f.status)
(f.data() / 'rows').write_text('monday\n')
if not TRIGGER:
    need(f.wait() == 0, f.status)
    f.off(RELAY)
time.sleep(10)
f.off(*f.site)
f.wipe(*f.site)
f.on(*f.site, RELAY)
alerted = lambda: re.findall(r'data-[a-z-]+', f.alerts())
need(until(lambda: len(starts()) > 2 or alerted(), 120), f.status)
until(alerted, 25)
f.show()
finish(alerted(), f'the stateful replica had a row, and now runs on {text(f.data() / "rows")!r}; data alerts: {alerted()}')
