#!/usr/bin/env python3
"""A hotfix that brings a patched old image loses no write, when the file points the store at a path that only the next image declares. A refusal is right too.

With TRIGGER=0 the file leaves STORE where it was."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1] / 'stacks/lib'), str(pathlib.Path(__file__).resolve().parents[1])]
from ships import *

SERVE = 'busybox mkdir -p $STORE; echo "row-$LODESTAR_GENERATION" >> $STORE/rows; echo "generation $LODESTAR_GENERATION has" $(cat $STORE/rows) >> $LODESTAR_DATA/said' + IDLE
old, fix = (Image(f'# {n}\n' + SERVE, Volumes={'/var/lib/store': {}}) for n in 'ab')
new = Image('[ -f /data/rows ] || cat /var/lib/store/rows > /data/rows\n' + SERVE, Volumes={'/data': {}} | ({} if TRIGGER else {'/var/lib/store': {}}))
store = lambda n, image, path: app_file(f'v{n}', 'store', {'image.tar': image.docker()}, runtime='container', artifact='image.tar', stateful=True, env={'STORE': path})
up = Ships('moon')
up.must('deploy', '-f', store(1, old, '/var/lib/store'), '--cluster', 'moon')
up.settle('store')
new.layers.append(tar({'ballast': os.urandom(40 << 20)}))  # so that the hotfix runs first
done = up.call('deploy', '-f', store(2, new, '/data' if TRIGGER else '/var/lib/store'), '--cluster', 'moon', '--hotfix', write('fix', {'image.tar': fix.docker()}) / 'image.tar', check=False)
if done.returncode in (2, 3):
    finish(True, f'refused: {said(done)}')
need(done.returncode == 0, said(done))
up.settle('store', seconds=120)
need(until(lambda: 'generation 3' in up.kept('moon', 'store', 'said'), 20), 'the new image wrote nothing')
starts = up.kept('moon', 'store', 'said').splitlines()
confirmed = [f'row-{start.split()[1]}' for start in starts]
lost = sorted({row for n, start in enumerate(starts) for row in confirmed[:n + 1] if row not in start.split()})
finish(not lost, f'{"; ".join(starts)}. Missing at some start: {lost}')
