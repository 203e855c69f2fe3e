#!/usr/bin/env python3
"""If one app of a commit's group fails, the others revert, also when the group has 33 apps.
A refusal of the commit is right too. With TRIGGER=0 it has 32."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f = Rig()
USERS = [f'user{n}' for n in range(32 if TRIGGER else 31)]


def commit(version):
    for name in 'base', *USERS:
        script = 'exit 1' if (name, version) == ('user0', 'v2') else 'exec sleep 3600'
        app = f.file(version, name=name, script=script, targets={'clusters': ['davis']}, **{} if name == 'base' else {'needs': ['base']})
        shutil.copytree(app.parent, TMP / 'repo' / name, dirs_exist_ok=True)
    return f.call('apply', '-f', TMP / 'repo', '--set', 'shop', check=False)


need(commit('v1').returncode == 0 and f.call('wait', '--change', 1, '--timeout', '90s', check=False).returncode == 0, f.status)
done = commit('v2')
if done.returncode:
    finish(done.returncode == 3, f'refused: {done.stderr.strip()}')
need(until(lambda: 'failed' in f.status('user0'), 60), f.status)
new = lambda: [name for name in ('base', *USERS) if starts(name)[-1][2] == 'v2']
until(lambda: not new(), 45)
warned = [line for line in (done.stdout + done.stderr).splitlines() if re.search('(?i)warn|group', line)]
finish(not new(), f'user0 has failed; of the {len(USERS) + 1} apps of the commit, {len(new())} run v2; apply warned: {warned}')
