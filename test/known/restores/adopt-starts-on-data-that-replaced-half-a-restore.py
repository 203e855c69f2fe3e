"""`data adopt` runs a replica on the data that a person has put on its own disk in place of half a restore, also if they emptied and filled that in one go. With TRIGGER=0 the directory is no mount point."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from boxes import *

f = Site(controllers=3, machines=1)
f.must_ship('backup', outbox={'dumps': {}})
f.put('backup/dumps', 'dump', 'corrupt\n')
data = f.data('db')
if TRIGGER:
    data.mkdir(parents=True)
    run('mount', '-t', 'tmpfs', '-o', 'mode=700', 'disk', data)
    atexit.register(run, 'umount', '-l', data, check=False)
f.ship('db', wait=0, stateful=True, rollout={'minHealthy': '1s', 'deadline': '10h'},
       restore={'from': 'backup/dumps', 'command': ['sh', '-c', 'touch "$LODESTAR_DATA/half"; exit 1']})
need(until(lambda: f.log(machine(0)).count('msg=restoring') == (1 if TRIGGER else 2), 45), 'the restore was not tried')
time.sleep(5)
(data / 'half').unlink(True)
data.mkdir(exist_ok=True)
(data / 'rows').write_text('by hand')
f.say('data', 'adopt', 'db', *POLE, '--machine', 0)
started = f.call('wait', 'db', '--timeout', '40s', check=False).returncode == 0
f.say('status'), f.say('requests')
finish(started and text(data / 'rows') == 'by hand', f'after the adopt, the replica has {"" if started else "not "}started, and its directory has {os.listdir(data)}')
