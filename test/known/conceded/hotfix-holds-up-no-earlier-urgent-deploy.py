#!/usr/bin/env python3
"""A hotfix does not leave the old code running behind a large routine release, where an urgent deploy of new code was already on its way. A warning that names that deploy is right too. With TRIGGER=0 the urgent deploy has run first."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from rig import *

f = Rig(speed=1)
f.plan = links((1, 2)) + links((2, 3)).replace('5000000', '50000') + '#metered 2 3\n'
f.up()
f.runs('old', env={'MODE': 'open'})
if TRIGGER:
    f.sent('fixed', '--priority', 'urgent', blob=400_000, env={'MODE': 'open'})  # 8 s on the link
else:
    f.runs('fixed', '--priority', 'urgent', blob=400_000, env={'MODE': 'open'})
done = f.send('next', '--hotfix', 'running', blob=20_000_000, env={'MODE': 'shut'})  # 7 minutes
if done.returncode:
    finish(done.returncode == 3, f'refused: {done.stderr.strip()}')
warned = bool(re.search(r'Warning:.*generation 2', done.stdout + done.stderr))
until(lambda: 'fixed' in versions(), 60)
f.show()
finish('fixed' in versions() or warned, f'the urgent deploy needed 8 s of the link; after a minute the starts are {noted()}; a warning named it: {warned}')
