#!/usr/bin/env python3
"""A deploy that was saved out of contact, and never sent, runs its hook although its cluster lost its disks meanwhile.
With TRIGGER=0 the site only restarts."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f = Rig()
f.runs('v1')
f.off(RELAY)
f.send('v2', hooks={'beforeRollout': ['sh', '-c', f'echo hook $LODESTAR_MACHINE $LODESTAR_GENERATION v2 >> {LOG}']})
f.off(*f.site)
if TRIGGER:
    f.wipe(*f.site)
f.on(*f.site, RELAY)
code = f.wait('db', 150)
time.sleep(15)
f.show()
finish(code == 0 and len(starts('hook')) == 1, f'wait exited with {code}; the hook ran {len(starts("hook"))} times; db has started {[v for _, _, v in starts()]}')
