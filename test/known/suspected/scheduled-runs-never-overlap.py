#!/usr/bin/env python3
"""By default, two runs of a scheduled job do not overlap if the agent and the shim of the first are killed.
With TRIGGER=0 only the agent is killed."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f, pids = Rig(machines=2), LOG.parent / 'pids'
app = write('job', {'src/run.sh': f'echo $LODESTAR_MACHINE $$ $PPID >> {pids}; chmod 666 {pids}; exec sleep 3600\n', 'app.yaml': json.dumps({'kind': 'Job', 'metadata': {'name': 'job'}, 'spec': {
    'artifact': './src', 'command': ['sh', 'run.sh'], 'schedule': '* * * * *', 'timeout': '3m', 'volumes': [{'host': str(LOG.parent)}]}})})
f.call('deploy', '-f', app / 'app.yaml', *DAVIS)
runs = lambda: [tuple(map(int, line.split())) for line in (text(pids) or '').splitlines()]
alive = lambda: [(machine, pid) for machine, pid, _ in runs() if pid in f.processes(M[machine])]
machine, pid, shim = need(until(runs, 40), f.status)[0]
need(shim in f.processes(M[machine]), 'the run has no shim')
f.running[M[machine]].kill()
if TRIGGER:
    os.kill(shim, signal.SIGKILL)
until(lambda: len(runs()) > 1, 90)
both = alive()
f.show()
finish(len(both) < 2, f'runs that are alive at once, as (machine, process): {both}')
