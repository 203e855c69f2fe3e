#!/usr/bin/env python3
"""A deploy that would take a cluster over its quota is refused at submission, also on a ground that was restored from a backup that lacks a release.
The quota is 15 MB. Three apps of 3.5 MB are deployed after the backup, and two more after the restore, before the next contact.
With TRIGGER=0 the backup has the first three."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f = Rig(quota='15MB')
f.runs(name='hello')
f.call('backup', TMP / 'early.bak')
for name in 'maps', 'charts', 'tides':
    f.runs(name=name, blob=3_500_000)
f.call('backup', TMP / 'late.bak')
f.off(RELAY)
f.restore(TMP / ('early.bak' if TRIGGER else 'late.bak'))
for name in 'stars', 'models':
    if (done := f.send(name=name, blob=3_500_000)).returncode:
        finish(done.returncode == 3, f'refused: {done.stderr.strip()}')
f.on(RELAY)
code = f.wait('models', 90)
time.sleep(3)
f.say('clusters')
f.show()
held = sum(p.stat().st_size for p in f.home(M[0]).rglob('blob') if p.is_file())
finish(False, f'both deploys were saved, and wait exited with {code}; the quota is 15 MB, and the machine has {held / 1e6:.0f} MB of releases')
