"""A `lab up` fleet on scheduled, delayed and lossy links, in namespaces of its own. Each node is restarted with a group
and a disk (a tmpfs) of its own, so that it can be cut off, filled, emptied or put back alone. A witness hears each start."""
import os, pathlib, sys
sys.dont_write_bytecode = True
if not os.environ.get('IN_SKY'):
    os.environ['IN_SKY'] = '1'
    os.execvp('unshare', ['unshare', '-nmpf', '--kill-child', '--mount-proc', 'bash', '-c', 'ip link set lo up; "$@"; exit $?', '-', sys.executable, *sys.argv])
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2]))
import atexit, contextlib, datetime, fcntl, struct, hashlib, http.client, itertools, json, random, re, shutil, signal, socket, ssl, subprocess, threading, time, urllib.parse
from case import TMP, binary, finish, run, until, write

TRIGGER = os.environ.get('TRIGGER') != '0'
EXT4 = os.environ.get('EXT4')  # the disks are ext4 on loop devices, and a power cut loses what was not synced
SCRIPT = r'''#!/bin/bash
at=$EPOCHREALTIME code=%s
exec 3<>/dev/tcp/$WITNESS || exit 9
sum=$(cat f* 2>/dev/null | md5sum)
echo "kind=${1:-run} at=$at app=$LODESTAR_APP cluster=$LODESTAR_CLUSTER machine=$LODESTAR_MACHINE gen=$LODESTAR_GENERATION code=$code sum=${sum%%%% *} mode=$MODE secret=$KEY replica=$LODESTAR_REPLICA data=$(cat "$LODESTAR_DATA/born" 2>/dev/null)" >&3
read -u 3 ok
[ -s "$LODESTAR_DATA/born" ] || { echo "$LODESTAR_GENERATION" > "$LODESTAR_DATA/born"; sync "$LODESTAR_DATA/born" "$LODESTAR_DATA"; }
case ${1:-run}:$code in hook:*badhook*|job:*bad*) exit 5;; hook:*|job:*) read -t ${HOOK:-0.4} -u 3 ok; echo done $EPOCHREALTIME >&3; exit 0;; *badhook*) ;; *bad*) exit 7;; esac
trap 'echo term $EPOCHREALTIME >&3; exit 0' TERM
while :; do
  read -t 0.3 -u 3 what a b; r=$?
  [ $r -gt 128 ] && continue; [ $r -ne 0 ] && exit 0
  case $what in
    crash) exit 3;;
    check) sum=$(cat f* 2>/dev/null | md5sum); echo "check ${sum%%%% *} born=$(cat "$LODESTAR_DATA/born")" >&3;;
    put) echo "$b" > "$LODESTAR_OUTBOX/$a/.draft" && sync "$LODESTAR_OUTBOX/$a/.draft" && mv "$LODESTAR_OUTBOX/$a/.draft" "$LODESTAR_OUTBOX/$a/$b" && sync "$LODESTAR_OUTBOX/$a" && echo "put $a $b" >&3;;
  esac
done
'''


def unset(why):
    finish(False, f'the case could not be set up: {why}')


def need(what, why):
    return what or unset(why)


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def stamp(text):
    return datetime.datetime.fromisoformat(re.sub(r'(\.\d{6})\d+', r'\1', text).replace('Z', '+00:00')).timestamp()


def link(a, b, delay, rate=250000, period=0, lasts=0, offset=0, back=None, span=86400):
    """Both directions of a link: always open, or for `lasts` seconds of each `period`."""
    windows = [(t, t + lasts) for t in range(offset, span - lasts, period)] if period else [(0, span)]
    return ''.join(f'a contact +{s} +{e} {x} {y} {r}\n' for s, e in windows for x, y, r in ((a, b, rate), (b, a, back or rate))) + f'a range +0 +{span} {a} {b} {delay}\na range +0 +{span} {b} {a} {delay}\n'


class Witness:
    def __init__(self, note=None):
        self.server = socket.create_server(('127.0.0.1', 0), backlog=512)
        self.address, self.events, self.live = f'127.0.0.1/{self.server.getsockname()[1]}', [], {}
        self.note = note or (lambda e, **kw: self.events.append(dict(e=e, t=time.time(), **kw)))
        background(lambda: [background(self.serve, self.server.accept()[0], n) for n in itertools.count(1)])

    def serve(self, conn, number):
        with conn, contextlib.suppress(OSError):
            lines = conn.makefile()
            who = dict(pair.split('=', 1) for pair in lines.readline().split())
            if not who:
                return
            who |= dict(gen=int(who['gen']), id=number, at=float(who['at']))
            self.note('start', **who)
            try:
                conn.sendall(b'ok\n')
                self.live[number] = who, conn
                for line in lines:
                    self.note('said', line=line.split(), id=number)
            finally:
                self.live.pop(number, None)
                self.note('end', id=number)

    def running(self, app=None, cluster=None):
        return [w for w, _ in list(self.live.values()) if w['kind'] == 'run' and app in (None, w['app']) and cluster in (None, w['cluster'])]

    def starts(self, app=None, kind=None):
        return [e for e in self.events if e['e'] == 'start' and app in (None, e['app']) and kind in (None, e['kind'])]


class Sky:
    """clusters is {name: (node, machines, quota)}, and relays {name: (node, storage)}. The ground is node 1."""

    def __init__(self, clusters=None, relays=None, plan=None, weather={}, speed=20, note=None, small={}):
        clusters, relays = clusters or dict(a=(3, 2, 10**9)), dict(r=(2, 10**9)) if relays is None else relays
        plan = plan or link(1, 2, 3) + ''.join(link(2, c[0], 3) for c in clusters.values())
        self.speed, self.names, self.witness, self.numbers = speed, list(clusters), Witness(note), itertools.count(1)
        write('scenario', {
            'fleet.yaml': json.dumps(dict(ground=dict(node=1), relays=[dict(name=n, node=k, storage=s) for n, (k, s) in relays.items()],
                                          clusters=[dict(name=n, node=k, machines=m, quota=q) for n, (k, m, q) in clusters.items()])),
            'contacts.ionrc': plan, 'ops.jsonl': '', 'faults.jsonl': '', 'scenario.yaml': 'name: sky\nseed: 1\nduration: 12h\ndrain: 12h\napps: []\n' + f'small: {json.dumps(small)}\n' * bool(small),
            'weather.yaml': json.dumps(dict(links=[{'from': '*', 'to': '*', 'loss': 0, 'burst': 1} | weather], outages=[]))})
        self.dir = TMP / 'up'
        with open(TMP / 'lab.log', 'w') as log:
            self.lab = subprocess.Popen([binary(), 'lab', 'up', TMP / 'scenario', '--dir', self.dir, '--speed', str(speed)], stdout=log, stderr=log)
        self.procs, self.mounts = {}, []
        atexit.register(self.end)
        until(lambda: (self.dir / 'env').exists() or self.lab.poll() is not None, 60)
        need((self.dir / 'env').exists(), (TMP / 'lab.log').read_text())
        self.env = dict(p.split('=', 1) for p in run('bash', '-c', 'set -a; . "$0"; env -0', self.dir / 'env').stdout.split('\0') if p)
        self.addrs, self.tls = self.env['LODESTAR_ADDR'].split(','), ssl.create_default_context(cafile=self.env['LODESTAR_CACERT'])
        self.nodes = {n['target']: n for n in json.loads((self.dir / 'nodes.json').read_text())}
        for n in self.nodes.values():
            os.kill(n['pid'], signal.SIGKILL)
        time.sleep(.5)
        (TMP / 'disks').mkdir()
        run('mount', '-t', 'tmpfs', 'disks', TMP / 'disks')
        self.mounts.append(TMP / 'disks')
        for i, (name, n) in enumerate(self.nodes.items()):
            text = pathlib.Path(n['argv'][-1]).read_text()
            radio = re.search(r'radio: \S+:(\d+)', text)
            n.update(gid=5000 + i, port=int(re.search(r'listen: \S+:(\d+)', text)[1]), radio=radio and int(radio[1]), data=pathlib.Path(n['data']), yaml=text)
            n['disk'] = TMP / 'disks' / f'{i}'
            mount = 'truncate -s 4G "$1"; mkfs.ext4 -q -m0 -J size=16 -N 30000 "$1"; mount -o loop,commit=30 "$1" "$0"; rmdir "$0/lost+found"' if EXT4 else 'mount -t tmpfs -o size=8g,mode=755 disk "$0"'
            run('bash', '-ec', f'mv "$0" "$0.was"; mkdir "$0"; {mount}; cp -a "$0.was/." "$0"; rm -rf "$0.was"; sync -f "$0"', n['data'], n['disk'])
            self.mounts.append(n['data'])
        self.epoch, self.zero = (stamp(re.search(rf'{key}: (\S+)', text)[1]) for key in ('epoch', 'start'))
        run('nft', '-f', '-', input='table inet marks { chain o { type filter hook output priority 0;\n' + ''.join(f'meta skgid {n["gid"]} meta mark set {n["gid"]}\n' for n in self.nodes.values()) + '}\n}')
        self.start(*self.nodes)
        need(until(self.healthy, 60), 'the ground did not start')

    def under(self, prefix):
        return [n for n in self.nodes if n.startswith(prefix)]

    def now(self):
        return self.epoch + (time.time() - self.zero) * self.speed

    def clock(self, ahead=0):
        return datetime.datetime.fromtimestamp(self.now() + ahead, datetime.timezone.utc).strftime('%Y-%m-%dT%H:%M:%SZ')

    def logfile(self, node):
        return TMP / (node.replace('/', '-') + '.log')

    def start(self, *nodes):
        for node in nodes:
            with open(self.logfile(node), 'a') as log:
                self.procs[node] = subprocess.Popen(self.nodes[node]['argv'], stdout=log, stderr=log, group=self.nodes[node]['gid'], start_new_session=True)

    def kill(self, *nodes):
        procs = [self.procs.pop(n) for n in nodes if n in self.procs]
        for p in procs:
            p.kill()
        for p in procs:
            p.wait()

    def apps_of(self, node):
        """The shims and apps of a machine. Only this case's processes are in its namespace."""
        for proc in pathlib.Path('/proc').glob('[0-9]*'):
            with contextlib.suppress(OSError):
                if proc.stat().st_gid == self.nodes[node]['gid'] or os.readlink(proc / 'cwd').startswith(f'{self.nodes[node]["data"]}/'):
                    yield int(proc.name)

    def power_off(self, *nodes):
        self.kill(*nodes)
        for how in signal.SIGSTOP, signal.SIGKILL, signal.SIGKILL:
            for pid in [p for n in nodes if n.startswith('cluster') for p in self.apps_of(n)]:
                with contextlib.suppress(OSError):
                    os.kill(pid, how)

    def drop(self, pairs=(), deaf=(), mute=()):
        """Drops what each pair's first node sends to its second, and what some hear from or send to the radio. Returns what ends that."""
        n, name = self.nodes, f'cut{next(self.numbers)}'
        rules = [f'meta mark {n[a]["gid"]} meta l4proto {{ tcp, udp }} th dport {n[b]["port"]}-{n[b]["port"] + 3} drop' for a, b in pairs if a != b]
        rules += [f'meta mark 0 udp dport {n[a]["port"]} drop' for a in deaf if n[a]['radio']] + [f'meta mark {n[a]["gid"]} udp dport {n[a]["radio"]} drop' for a in mute if n[a]['radio']]
        run('nft', '-f', '-', input=f'table inet {name} {{ chain i {{ type filter hook input priority 0;\n' + '\n'.join(rules) + '\n}\n}')
        return lambda: run('nft', 'delete', 'table', 'inet', name)

    def call(self, *args, env={}, **kw):
        return run(binary(), *args, env=self.env | env, check=False, **kw)

    def must(self, *args, **kw):
        done = self.call(*args, '-o', 'json', **kw)
        need(not done.returncode, f'{" ".join(map(str, args[:3]))} exited {done.returncode}: {done.stderr}')
        return json.loads(done.stdout or 'null')

    def say(self, *args, **kw):
        done = self.call(*args, **kw)
        print('$ lodestar', *[str(a).replace(f'{TMP}/', '') for a in args], f'\n{done.stdout}{done.stderr}[exit {done.returncode}]', flush=True)
        return done

    def open(self, replica, path, headers={}, timeout=8, body=None):
        url = urllib.parse.urlsplit(self.addrs[replica])
        conn = http.client.HTTPSConnection(url.hostname, url.port, context=self.tls, timeout=timeout)
        conn.request('POST' if body else 'GET', path, body and json.dumps(body), headers={'Authorization': 'Bearer ' + self.env['LODESTAR_TOKEN']} | headers)
        return conn.getresponse()

    def get(self, path, replica=None, timeout=3):
        with contextlib.suppress(OSError, http.client.HTTPException, ValueError), self.open(random.randrange(3) if replica is None else replica, path, timeout=timeout) as answer:
            return json.load(answer) if answer.status == 200 else None

    def healthy(self):
        states = [self.get('/v1/replica', i) for i in range(3)]
        return all(s and s['phase'] == 'running' and not s['lacking'] and s['healthy'] for s in states) and all(self.get('/v1/caller', i) for i in range(3))

    def service(self, name, code, files={}, folder=None, kind=None, env={}, rollout={}, hook=True, **spec):
        """Writes a witnessed app. A code with `bad` in it exits at once, and one with `badhook` fails its hook."""
        body = dict(artifact='./src', command=['bash', 'run.sh'] + ['job'] * bool(kind), env=dict(WITNESS=self.witness.address, MODE=code) | env) | spec
        if not kind:
            body |= dict(rollout=dict(minHealthy='10s') | rollout) | (dict(hooks=dict(beforeRollout=['bash', 'run.sh', 'hook']) | spec.get('hooks', {})) if hook else {})
        return write(folder or f'{name}-{code}', {'src/run.sh': SCRIPT % code, 'app.yaml': json.dumps(dict(metadata=dict(name=name, version=code), spec=body) | (dict(kind=kind) if kind else {}))}
                     | {f'src/{k}': v for k, v in files.items()}) / 'app.yaml'

    def deploy(self, name, code, *flags, on=None, **spec):
        return self.must('deploy', '-f', self.service(name, code, **spec), '--cluster', on or self.names[0], *flags)['generation']

    def wait(self, name, *flags, seconds=40):
        return self.call('wait', name, '--timeout', f'{seconds}s', *flags).returncode

    def ship(self, name, code, *flags, **spec):
        generation = self.deploy(name, code, *flags, **spec)
        need(self.wait(name) == 0, f'{name} {code} did not run')
        return generation

    def end(self):
        self.lab.kill()
        self.power_off(*getattr(self, 'nodes', {}))
        for mount in self.mounts:
            run('umount', '-l', mount, check=False)
