"""A repository that a pipeline applies to three sites behind one relay."""
import pathlib, sys
sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2]))
from case import *
import re
TRIGGER = os.environ.get('TRIGGER') != '0'
A, B, C = 'site-01', 'site-02', 'site-03'
def three():
    files = {p.name: p.read_text() for p in NEAR.iterdir()}
    files['contacts.ionrc'] += ''.join(f'a contact +0 +86400 {a} {b} 125000\na range +0 +86400 {a} {b} 3\n' for a, b in ((2, 5), (5, 2)))
    files['fleet.yaml'] += '  - {"name": "site-03", "node": 5, "machines": 2, "quota": 100000000, "labels": {"ring": "late"}}\n'
    return write('three', files)
def relay(up, on):
    for t, n in up.nodes.items():
        if t.startswith('relay'): os.kill(n['pid'], signal.SIGCONT if on else signal.SIGSTOP)
class Repo:
    def __init__(s, up, name, clusters=(A,), waves=None):
        s.up, s.name, s.clusters, s.waves, s.said, s.apps = up, name, list(clusters), waves, [], {}
        s.log = TMP / f'{name}.starts'; s.log.touch(); s.log.chmod(0o666); (TMP / name).mkdir()
    def n(s, a): return f'{s.name}-{a}'
    def put(s, a, v, kind=None, needs=(), uses=(), bad=False, **more):
        s.apps[a] = dict(v=v, kind=kind, needs=needs, uses=uses, bad=bad, **more)
        s.said.append(f'# {a} = {s.apps[a]}')
        t = {'clusters': s.clusters} | ({'waves': s.waves} if s.waves else {})
        spec = {'targets': t, 'artifact': f'./{a}'}
        if kind != 'Files': spec |= {'command': ['sh', 'run.sh']}
        if needs: spec['needs'] = [s.n(x) for x in needs]
        if uses: spec['uses'] = [s.n(x) for x in uses]
        u = ''.join(f' $(cat $LODESTAR_USES_{s.n(x).upper().replace("-", "_")}/v)' for x in uses)
        end = 'exit 1' if bad else 'exit 0' if kind == 'Job' else 'exec sleep 9999'
        doc = {'metadata': {'name': s.n(a)}, 'spec': spec | more} | ({'kind': kind} if kind else {})
        write(s.name, {f'{a}.yaml': json.dumps(doc), f'{a}/v': str(v), f'{a}/run.sh': f'echo $LODESTAR_CLUSTER {a} {v} g$LODESTAR_GENERATION {"bad" if bad else "ok"}{u} >> {s.log}\n{end}\n'})
    def bump(s, a, v, bad=False, **more): s.put(a, **(s.apps[a] | dict(v=v, bad=bad) | more))
    def drop(s, a): s.said.append(f'# drop {a}'); del s.apps[a]; (TMP / s.name / f'{a}.yaml').unlink()
    def do(s, *args):
        d = s.up.call(*args, check=False)
        s.said.append(f'$ {" ".join(map(str, args))} [exit {d.returncode}]\n' + re.sub(' +', ' ', (d.stdout + d.stderr).strip())); return d
    def act(s, *args):
        d = s.do(*args, '-o', 'json'); d.out = json.loads(d.stdout) if d.returncode == 0 else []
        rows = d.out if isinstance(d.out, list) else d.out.get('apps', [d.out])
        d.change = max([r.get('change', 0) for r in rows], default=0) if isinstance(d.out, list) else d.out.get('change', 0)
        s.said[-1] = f'$ {" ".join(str(a) for a in args if "/" not in str(a))[:90]} [exit {d.returncode}] change {d.change}: ' + '; '.join(f"{r.get('app')} {r.get('action','')} g{r.get('generation')} {[c['name'][-1] for c in r.get('clusters', []) if isinstance(c, dict)]} {[w['message'] for w in r.get('warnings', [])] or ''}" for r in rows) + ' ' + (d.stderr.strip() if d.returncode else '')
        return d
    def push(s, *f): return s.act('apply', '-f', TMP / s.name, '--set', s.name, '--prune', *f)
    def wait(s, c, t=60): return s.do('wait', '--change', c, '--timeout', f'{t}s').returncode
    def starts(s): return [l.split() for l in s.log.read_text().splitlines()]
    def status(s):
        for a in s.apps: s.said += [re.sub(' +', ' ', l) for l in s.up.call('status', s.n(a), check=False).stdout.splitlines()[1:]]
    def text(s): return '\n'.join(s.said) + '\nstarts: ' + ', '.join(' '.join(x) for x in s.starts())
