#!/usr/bin/env python3
"""A hotfix is not refused for a setting that names the running image's own volume, when the next image declares its parent, as PostgreSQL 18 does (PGDATA pinned to the old path).

With TRIGGER=0 the next image declares the same volume as the old."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1] / 'stacks/lib'), str(pathlib.Path(__file__).resolve().parents[1])]
from ships import *

OLD = '/var/lib/postgresql/data'
store = lambda n, path, **more: app_file(f'v{n}', 'store', {'image.tar': Image(f'# {n}' + IDLE, Volumes={path: {}}).docker()}, runtime='container', artifact='image.tar', stateful=True, **more)
up = Ships('moon')
up.must('deploy', '-f', store(1, OLD), '--cluster', 'moon')
up.settle('store')
done = up.call('deploy', '-f', store(2, '/var/lib/postgresql' if TRIGGER else OLD, env={'PGDATA': OLD}), '--cluster', 'moon', '--hotfix', 'running', check=False)
finish(done.returncode == 0 and up.wait('store') == 0, said(done)[:300])
