#!/usr/bin/env python3
"""A replica whose machine is put back from an image of ten minutes ago, and so loses its writes, raises `data-lost`.
With TRIGGER=0 the app was deployed again after the image."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f, APP = Rig(), dict(script='cd "$LODESTAR_DATA"; touch rows; exec sleep 3600', stateful=True)
f.runs('v1', **APP)
(f.data() / 'rows').write_text('monday\n')
time.sleep(5)
f.image(M[0])
if not TRIGGER:
    f.runs('v2', **APP)
(f.data() / 'rows').write_text('monday tuesday\n')
time.sleep(600 / f.speed)
f.off(M[0])
f.put_back(M[0])
before, alerted = len(starts()), lambda: re.findall(r'data-[a-z-]+', f.alerts())
f.on(M[0])
need(until(lambda: len(starts()) > before or alerted(), 60), f.status)
until(alerted, 25)
f.show()
finish(alerted(), f'the replica had monday and tuesday, and now runs on {text(f.data() / "rows")!r}; data alerts: {alerted()}')
