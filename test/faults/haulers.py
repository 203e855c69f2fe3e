"""Releases of real size on slow disks, and urgent fixes beside them."""
import os, pathlib, random

import faults
from clients import deploy, settled
from fleet import Harness, tool, until

BLKIO = pathlib.Path('/sys/fs/cgroup/blkio')
RATE = 8_000_000  # bytes a second, as on a memory card
PART = 50_000_000


def group_of(out):
    """The control group of the profile that writes to this folder. It can be removed only once the profile has ended."""
    return BLKIO / f'{out.parent.name}-{out.name}'


def slow_disks(f, nodes):
    """Gives each node a file system of its own, whose writes the kernel holds to RATE."""
    if not (BLKIO / 'blkio.throttle.write_bps_device').exists():
        raise Harness('slow disks need version 1 of the control group blkio')
    (group := group_of(f.out)).mkdir()
    for node in nodes:
        image = f.work / f'{node.log.stem}.disk'
        node.data.mkdir(exist_ok=True)
        tool('mkfs.ext4', '-q', '-m0', '-J', 'size=16', '-E', 'lazy_itable_init=0,lazy_journal_init=0', '-d', node.data, image, '16g')
        tool('mount', '-o', 'loop', image, node.data)
        device = node.data.stat().st_dev
        (group / 'blkio.throttle.write_bps_device').write_text(f'{os.major(device)}:{os.minor(device)} {RATE}')
        node.argv = ['sh', '-c', f'echo $$ > {group}/cgroup.procs && exec "$@"', 'sh', *node.argv]


def hauler(f, cluster):
    """Installs 150 MB, and then replaces a third of it, three times at most."""
    r = random.Random(f'{f.seed} hauler')
    parts = [r.randbytes(PART) for _ in range(3)]
    for _ in range(4):
        generation = deploy(f, r, 'heavy', [cluster], blob=b''.join(parts), hook=None)
        until(lambda: f.stop.is_set() or not generation or settled(f, 'heavy', cluster, generation), 600, 1)
        if f.stop.is_set():
            break
        parts[r.randrange(3)] = r.randbytes(PART)
    if int((group_of(f.out) / 'blkio.throttle.io_service_bytes').read_text().split()[-1]) > 3 * PART:
        f.log('felt', kind='throttled')
    f.stop.set()


def fixer(f, cluster):
    r = random.Random(f'{f.seed} fixer')
    while not f.stop.wait(r.uniform(1, 3)):
        generation = deploy(f, r, 'fix', [cluster], '--priority', 'urgent', blob=r.randbytes(20_000), hook=None, about={'urgent': 30, 'prompt': 8})
        until(lambda: not generation or settled(f, 'fix', cluster, generation), 40)


def lost_leaders(f, cluster):
    r = random.Random(f'{f.seed} lost leaders')
    for role in faults.deck(f, r, 'leaders', ['ground', 'controller']):
        if f.stop.wait(r.uniform(15, 35)):
            return
        group = f.of(role, 'ground' if role == 'ground' else cluster)
        until(lambda: all(node.health().get('ready') for node in group), 60)
        faults.strike(f, r, next((node for node in group if node.health().get('leading')), group[0]), 'kill', r.uniform(1, 8))
