#!/usr/bin/env python3
"""A change of settings with `--hotfix running` is saved for 1,500 sites that each have their own artifact, as it is without the flag.

TRIGGER=0 has `--priority urgent` in the flag's place."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1]), str(pathlib.Path(__file__).resolve().parents[1] / 'crowded/lib')]
from crowd import *
up = Crowd(1500).up()
def deploy(log, *flags):
    app = {'metadata': {'name': 'till'}, 'spec': {'artifact': 'b/$(LODESTAR_CLUSTER)', 'command': ['sh', 'run.sh'], 'env': {'LOG': log}}}
    folder = write('repo', {f'b/{s}/run.sh': f'# {s}\nexec sleep 9\n' for s in up.sites} | {'app.yaml': json.dumps(app)})
    began = time.time()
    return up.call('deploy', '-f', folder / 'app.yaml', '-l', 'fleet=shops', *flags), time.time() - began
if (done := deploy('info')[0]).returncode:
    unready(done.stderr[-200:])
done, took = deploy('debug', '--release', '1', *(['--hotfix', 'running'] if TRIGGER else ['--priority', 'urgent']))
saved = until(lambda: len(json.loads(up.call('history', 'till', '-o', 'json').stdout or '[]')) > 1, 40)
finish(done.returncode == 0, f'it exited with {done.returncode} after {took:.0f} s {done.stderr.strip()[:120]!r}, and was {"saved" if saved else "not saved 40 s later"}')
