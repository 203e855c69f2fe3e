#!/usr/bin/env python3
"""After `restore --partial`, `apply` gives the ground a wanted release that it lacks, so that the saved generation runs.
With TRIGGER=0 the mirror is sound."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f, mirror = Rig(), TMP / 'mirror'
f.off(RELAY)
app = f.file(blob=3000, targets={'clusters': ['davis']})
f.call('apply', '-f', app, '--set', 'shop')
f.call('backup', '--mirror', mirror)
blob = (app.parent / 'src/blob').read_bytes()
chunk = need([p for p in (mirror / 'store').glob('*/*') if blob[:500] in p.read_bytes()], 'no chunk has the file')[0]
if TRIGGER:
    chunk.write_bytes(chunk.read_bytes().replace(blob[:500], bytes(500)))
f.restore(mirror, '--partial')
f.on(RELAY)
done = f.say('apply', '-f', app, '--set', 'shop')
until(starts, 60)
f.show()
finish(starts(), f'apply exited with {done.returncode} and said {" ".join(done.stdout.split())[:80]!r}; the app has started {starts()}')
