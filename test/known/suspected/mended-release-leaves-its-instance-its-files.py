#!/usr/bin/env python3
"""Mending one damaged file of a release does not take the other files from an instance that runs from it.
The app reads a table of its release for each request. Another file is damaged, and the next generation's hook, of the same release, has that mended. The hook fails, so the instance serves on.
With TRIGGER=0 nothing is damaged."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f, said = Rig(), LOG.parent / 'said'
app = f.file(script=f'while :; do cat table > {said}.new 2>&1; mv {said}.new {said}; sleep .3; done', blob=1000)
(app.parent / 'src/table').write_text('tides\n')
f.call('deploy', '-f', app, *DAVIS)
need(f.wait() == 0 and text(said) == 'tides', f.status)
if TRIGGER:
    blob = next(f.home(M[0]).rglob('blob'))
    with open(blob, 'r+b') as file:
        file.write(b'damage')
spec = json.loads(app.read_text())
spec['spec']['hooks'] = {'beforeRollout': ['false']}
app.write_text(json.dumps(spec))
f.call('deploy', '-f', app, *DAVIS)
need(f.wait() == 4, f.status)
time.sleep(10)
f.show()
finish(text(said) == 'tides', f'the app has started {len(starts())} times, and reads {text(said)!r}')
