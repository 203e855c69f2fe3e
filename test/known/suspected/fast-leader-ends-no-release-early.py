#!/usr/bin/env python3
"""One ground replica's clock that is far ahead for two hours does not delete a removed app's releases, which stay for 30 days.
The app was removed minutes before. When the clock is right again, a rollback must bring it back. With TRIGGER=0 the replica only restarts and leads."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f = Rig(speed=100)
f.runs('v1')
f.call('remove', 'db', *DAVIS)
need(f.wait() == 0, f.status)
f.say('storage')


def leader():
    rows = f.call('replicas', check=False).stdout.splitlines()[1:]
    return sum(' running ' in row for row in rows) == 3 and next((f'ground/{row.split()[1]}' for row in rows if 'leader' in row), None)


def restart(node, **error):
    f.stop(node)
    f.set_clock(node, **error)
    time.sleep(2)
    f.on(node)
    return need(until(leader, 40), 'the ground has no leader')


leads = restart('ground/0', days=40 if TRIGGER else 0)
for _ in range(12):
    if leads != 'ground/0':
        leads = restart(leads)
need(leads == 'ground/0', 'ground/0 did not come to lead')
until(lambda: 'expire' in f.call('audit', check=False).stdout, 2 * 3600 / f.speed)
restart('ground/0')
f.say('audit')
f.say('storage')
done = f.say('rollback', 'db', '--to', '1', *DAVIS)
finish(done.returncode == 0 and f.wait() == 0, f'some hours after the removal, the rollback exited with {done.returncode}: {done.stderr.strip()}')
