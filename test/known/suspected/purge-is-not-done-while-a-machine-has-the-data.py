#!/usr/bin/env python3
"""`wait` does not exit with 0 for a purge while a silent machine still has the app's data.
With TRIGGER=0 the machine stays on."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f = Rig(machines=2)
f.runs(script='echo patients > "$LODESTAR_DATA/rows"; exec sleep 3600', stateful=True)
home = starts()[0][0]
if TRIGGER:
    f.off(M[home])
f.call('remove', 'db', *DAVIS, '--purge')
done = f.say('wait', 'db', '--timeout', '60s')
rows = text(f.data('db', home) / 'rows')
f.say('history', 'db')
f.show()
finish(done.returncode or rows is None, f'wait exited with {done.returncode}, and the machine has {rows!r}')
