#!/usr/bin/env python3
"""A site that can only call out, and is switched off while all three ground replicas are moved, gets its next release once it is back.
A refusal of the move that would strand it is right too. With TRIGGER=0 the site stays up."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f, NEW = Rig(controllers=1, up=False), hosts(48)
f.spec['relays'], f.plan = [], links((1, 3))
run('nft', '-f', '-', input=f'table ip wall {{\n chain in {{\n type filter hook input priority 0\n ip daddr {hosts(30)[0]} ip saddr {{ {", ".join(hosts(10) + NEW)} }} ct state new drop\n }}\n}}\n')
f.up()
f.runs('v1')
if TRIGGER:
    f.off(*f.site)
for number in range(3):
    f.spec['ground']['addresses'][number] = NEW[number]
    f.init()
    f.copy(f'ground/{number}', to=f'new/ground/{number}')
    f.on(f'new/ground/{number}')
    time.sleep(1)
    if (done := f.say('replicas', 'replace', number, NEW[number], '--timeout', '60s')).returncode:
        finish(done.returncode == 3 and 'davis' in done.stdout + done.stderr, f'the move of ground/{number} ended with: {done.stderr.strip()}')
    f.off(f'ground/{number}')
    if not TRIGGER:
        need(until(lambda: 'davis' not in f.call('contacts', 'behind').stdout, 60), 'the site did not confirm the move')
if TRIGGER:
    f.on(*f.site)
f.send('v2')
code = f.wait('db', 140)
f.say('contacts', 'behind')
f.show()
finish(code == 0, f'all three moves exited with 0; 45 minutes after the site was back, wait exited with {code}, and the site has started {starts()}')
