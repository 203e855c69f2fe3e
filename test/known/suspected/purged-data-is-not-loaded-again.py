#!/usr/bin/env python3
"""An app that is purged and then installed again does not get its purged data back unasked, even if another app's box has its dumps.
With TRIGGER=0 the box is the app's own."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

BOX = 'backup/dumps' if TRIGGER else 'db/dumps'
DB = dict(script='cd "$LODESTAR_DATA"; touch rows; exec sleep 3600', stateful=True, outbox={'dumps': {}},
          restore={'from': BOX, 'command': ['cp', '$(LODESTAR_RESTORE)', '$(LODESTAR_DATA)/rows']})
f = Rig()
f.runs(name='backup', outbox={'dumps': {}})
f.runs(**DB)
(f.data() / 'rows').write_text('patients\n')
f.put(BOX, 'dump', 'patients\n')
f.comes_home(BOX, 'dump')
if f.say('remove', 'db', *DAVIS, '--purge').returncode == 3:
    finish(True, 'the purge was refused')
need(f.wait() == 0 and not (f.data() / 'rows').exists(), f.status)
if f.send(**DB).returncode == 3:
    finish(True, 'the new install was refused')
started = until(lambda: len(starts()) == 2 or 'data-in-doubt' in f.alerts(), 60)
need(started, f.status)
time.sleep(3)
f.show()
finish(not text(f.data() / 'rows'), f'after the purge and a new install, the app has the rows {text(f.data() / "rows")!r}')
