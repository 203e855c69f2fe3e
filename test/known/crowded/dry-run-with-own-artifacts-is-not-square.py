#!/usr/bin/env python3
"""The dry run of an upgrade of 250 sites, each with its own artifact of 30 bytes, takes no more than five times the deploy itself, and 10 s.

TRIGGER=0 gives all one artifact."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1]), str(pathlib.Path(__file__).resolve().parents[1] / 'crowded/lib')]
from crowd import *
import subprocess
up = Crowd(250).up()
def deploy(version, *flags, **kw):
    app = {'metadata': {'name': 'till'}, 'spec': {'artifact': 'b/' + ('$(LODESTAR_CLUSTER)' if TRIGGER else 's00000'), 'command': ['sh', 'run.sh']}}
    folder = write('repo', {f'b/{s}/run.sh': f'# {s} {version}\nexec sleep 9\n' for s in up.sites} | {'app.yaml': json.dumps(app)})
    began = time.time()
    done = up.call('deploy', '-f', folder / 'app.yaml', '-l', 'fleet=shops', *flags, **kw)
    return unready(done.stderr[-200:]) if done.returncode else time.time() - began
deploy(1)
real = deploy(2)
try:
    finish(True, f'the deploy took {real:.1f} s, and the dry run {deploy(3, "--dry-run", timeout=5 * real + 10):.1f} s')
except subprocess.TimeoutExpired:
    finish(False, f'the deploy took {real:.1f} s, and the dry run had not ended after {5 * real + 10:.0f} s')
