#!/usr/bin/env python3
"""A release runs on a machine whose apps' directory is on a large disk, though the depot's disk has room for only one copy of it.

data/ has 200 MB, data/apps is a disk of 1 GB, and the release has 110 MB and is urgent. With TRIGGER=0 data/ has 400 MB.
"""
import pathlib, sys
sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from big import *

own_mounts()
f = Big(speed=50, clusters=[cluster('davis', 3, 30, 3)], relays=[])
f.plan = link(1, 3, 20 * MB)
f.prepare()
M = 'cluster/davis/machine/0'
small = f.small_disk(M, (200 if TRIGGER else 400) * MB, 'data', 'tmpfs')
(small / 'apps').mkdir()
run('mount', '-t', 'tmpfs', '-o', f'size={1000 * MB},mode=755', 'none', small / 'apps')
f.go()
f.ship('a', 1, {'m': noise(1, 110 * MB)}, 'davis', '--priority', 'urgent')
ran = until(lambda: f.starts('a'), 40)
print(f.shown('status'))
finish(ran, f'it {"ran" if ran else "has not run"}; free: {shutil.disk_usage(small).free // MB} MB under the depot, {shutil.disk_usage(small / "apps").free // MB} MB under the trees')
