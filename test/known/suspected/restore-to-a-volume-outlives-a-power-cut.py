#!/usr/bin/env python3
"""Nothing starts on half of a restore after a power cut, also if the restore wrote to one of the app's `volumes`.
The machine's own disk and the volume are ext4 disks. Power fails just after the restored replica has started: the disks keep only what was written to them.
With TRIGGER=0 the restore writes to the data directory."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f, volume, dump = Rig(), TMP / 'raid', 'row\n' * 50000
system = f.home(M[0]) / 'data'
disks = {system: f.disk('system.img', '256M'), volume: f.disk('raid.img')}
f.off(M[0])
f.wipe(M[0])
for at, disk in disks.items():
    f.mount(disk, at)
volume.chmod(0o777)
os.system(f'sync -f {volume}')
f.on(M[0])
f.runs(name='backup', outbox={'dumps': {}})
f.put('backup/dumps', 'dump', dump)
f.comes_home('backup/dumps', 'dump')
rows = f'{volume}/rows' if TRIGGER else '$LODESTAR_DATA/rows'
f.runs(script=f'cat {rows} | wc -l >> {LOG.parent}/sizes; exec sleep 3600', stateful=True, volumes=[{'host': str(volume)}],
       restore={'from': 'backup/dumps', 'command': ['sh', '-c', f'cp -f "$LODESTAR_RESTORE" {rows} && echo 1 > "$LODESTAR_DATA/schema"']})
sizes = lambda: (text(LOG.parent / 'sizes') or '').split()
need(sizes() == ['50000'], f'the restore gave {sizes()} rows')
f.off(M[0])
for at, disk in disks.items():  # what has reached the disks, without what is only in memory
    run('cp', '--sparse=always', disk, f'{disk}.cut')
for at, disk in disks.items():
    f.unmount(at)
    f.mount(f'{disk}.cut', at)
f.on(M[0])
need(until(lambda: len(sizes()) > 1 or 'data-in-doubt' in f.alerts(), 90), f.status)
time.sleep(8)
f.show()
finish(set(sizes()) == {'50000'}, f'the dump has 50000 rows; at its starts before and after the power cut the app found {sizes()}; data alerts: {re.findall(r"data-[a-z-]+", f.alerts())}')
