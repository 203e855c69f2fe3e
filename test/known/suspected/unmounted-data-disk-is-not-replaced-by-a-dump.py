#!/usr/bin/env python3
"""A replica whose data is on a disk of its own is not restored under the mount point when its machine is installed afresh and that disk is mounted late.
It would serve an old dump, and take writes that the real data never gets. Waiting for the disk, or for a person, is right.
With TRIGGER=0 the disk is mounted before the agent starts."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f = Rig()
data, disk = f.data(), f.disk('data.img')
f.mount(disk, data)
f.runs(script='cd "$LODESTAR_DATA"; touch rows; cp rows "$LODESTAR_OUTBOX/dumps/.serves"; exec sleep 3600', logged=False, stateful=True, outbox={'dumps': {}},
       restore={'from': 'db/dumps', 'command': ['cp', '$(LODESTAR_RESTORE)', '$(LODESTAR_DATA)/rows']})
serves = f.folder('db/dumps') / '.serves'
(data / 'rows').write_text('monday\n')
f.put('db/dumps', 'dump', 'monday\n')
f.comes_home('db/dumps', 'dump')
(data / 'rows').write_text('monday tuesday\n')
time.sleep(5)
f.off(M[0])
f.unmount(data)
f.copy(M[0])
if not TRIGGER:
    f.mount(disk, data)
f.on(M[0])
need(until(lambda: text(serves) or 'data-in-doubt' in f.alerts(), 90), f.status)
early = text(serves)
if TRIGGER:
    f.mount(disk, data)
time.sleep(15)
f.show()
finish(early in (None, 'monday tuesday'), f'its disk has {text(data / "rows")!r}; the replica started on {early!r}, and 15 s after the mount it serves {text(serves)!r}')
