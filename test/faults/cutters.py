"""Releases whose patches leave in parts, and faults aimed at the moment when only the first are made."""
import os, random, re

import faults
from clients import deploy, settled
from fleet import Harness, until

THIRD = 16_000_000


def cutter(f, cluster):
    """Installs 48 MB, and then replaces two thirds of it, again and again."""
    r = random.Random(f'{f.seed} cutter')
    thirds = [r.randbytes(THIRD) for _ in range(3)]
    for _ in range(8):
        generation = deploy(f, r, 'cut', [cluster], blob=b''.join(thirds), hook=None)
        until(lambda: f.stop.is_set() or not generation or settled(f, 'cut', cluster, generation), 120)
        if f.stop.wait(r.uniform(1, 4)):
            return
        thirds = r.sample([r.choice(thirds), r.randbytes(THIRD), r.randbytes(THIRD)], 3)
    f.stop.set()


def half_made(f, cluster):
    """Waits until a replica has stored two parts of a patch that it is still making, and then strikes it or a controller."""
    r = random.Random(f'{f.seed} half made')
    folders = {node: next(node.data.rglob('patches')) for node in f.of('ground')}
    for card in faults.deck(f, r, 'parts', ['ground kill', 'ground freeze', 'controller kill']):
        role, kind = card.split()
        before = {node: set(os.listdir(folder)) for node, folder in folders.items()}

        def is_cutting(node):
            drafts = [name.startswith('.draft') for name in set(os.listdir(folders[node])) - before[node]]
            return drafts.count(True) > 1 and drafts.count(False) > 1  # the whole, and its next part
        maker = until(lambda: f.stop.is_set() or next(filter(is_cutting, folders), None), 600, .002)
        if f.stop.is_set() or not maker:
            return
        f.log('felt', kind='half-made')
        faults.strike(f, r, maker if role == 'ground' else r.choice(f.of(role, cluster)), kind, r.uniform(1, 4))
        f.stop.wait(r.uniform(2, 6))


def read_logs(f):
    """Records each patch that passed its whole check, and each that a controller applied or could not."""
    def lines(role, text):
        return [(node, dict(re.findall(r'(\w+)="?([^\s"]*)', line))) for node in f.of(role) for line in node.log.read_text(errors='replace').splitlines() if text in line]
    made = lines('ground', 'built a patch')
    if not any(int(patch['parts']) > 1 for _, patch in made):
        raise Harness('no patch went in parts')
    for event, found in ('passed-check', made), ('rebuilt', lines('controller', 'applied a patch')):
        for node, patch in found:
            f.log(event, target=node.target, release=patch['release'], bytes=int(patch['bytes']), at=f.wall(patch['time']))
    for node in f.of('controller'):
        f.log('rejected', target=node.target, lines=re.findall(r'a patch did not apply.*', node.log.read_text(errors='replace')))
