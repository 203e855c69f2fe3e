#!/usr/bin/env python3
"""A dump that a replica makes after it has started empty does not take the place of the site's last good dump for the next restore.
The database has a volume for its logs, so when its directory is emptied it starts with no rows, and with no person. Its next routine dump is empty.
The crew, out of contact, retires the machine so that the replica is restored on the other. It must get its rows back, or wait for a person.
With TRIGGER=0 the crew is there before the next dump."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f = Rig(machines=2)
f.runs(script='cd "$LODESTAR_DATA"; touch rows; exec sleep 3600', stateful=True, outbox={'dumps': {}},
       restore={'from': 'db/dumps', 'command': ['cp', '$(LODESTAR_RESTORE)', '$(LODESTAR_DATA)/rows']})
first = starts()[0][0]
(f.data('db', first) / 'rows').write_text('monday tuesday\n')
f.put('db/dumps', 'dump-1', text(f.data('db', first) / 'rows'), first)
f.comes_home('db/dumps', 'dump-1')
time.sleep(3)
f.off(RELAY, M[first])
(f.data('db', first) / 'rows').unlink()
f.on(M[first])
if not until(lambda: len(starts()) == 2, 40):
    finish('doubt' in f.crew(f.site[0], 'status').stdout, 'the replica did not start on an emptied directory')
time.sleep(2)
if TRIGGER:
    f.put('db/dumps', 'dump-2', text(f.data('db', first) / 'rows') + '\n', first)
time.sleep(3)
f.off(M[first])
need(f.crew(f.site[0], 'retire', first).returncode == 0, 'the machine was not retired')
started = until(lambda: len(starts()) == 3, 60)
seen = f.crew(f.site[0], 'status').stdout
need(started or 'doubt' in seen, 'the replica neither moved nor waits')
rows = text(f.data('db', 1 - first) / 'rows')
finish(not started or rows == 'monday tuesday', f'the site took a dump with monday and tuesday; the restored replica has {rows!r}')
