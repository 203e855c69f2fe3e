"""Shared by these cases: plans, bearers, and a ship's router on loopback."""
import collections, csv, select, socket
from admin import *

MB = 1000000


def relay(name='hobart', node=2, **more):
    return {'name': name, 'node': node, 'storage': '2GB', 'addresses': at(node * 10, 1)} | more


class Ops(Admin):
    def ground_only(self):
        self.init()
        self.install('ground')
        need(until(lambda: self.call('clusters', check=False).returncode == 0, 60), 'the ground did not start')
        return self

    def day(self, days, clock='06:00'):
        return f'{datetime.date.fromisoformat(self.began[:10]) + datetime.timedelta(days)} {clock}'

    def apply_plan(self, name, text, *flags):
        return self.say('contacts', 'apply', write('plans', {name: text}) / name, *flags)

    def rows(self):
        return list(csv.DictReader(self.call('contacts', 'get', '--format', 'csv').stdout.splitlines()))

    def bearer(self, name):
        done = self.call('links', '-o', 'json', check=False)
        return {} if done.returncode else next((l for l in json.loads(done.stdout) if l.get('bearer') == name), {})

    def state(self, name):
        return self.bearer(name).get('state')

    def send(self, app, size, *flags, **more):
        return self.ship(app, 'exec sleep 3000', *flags, files={'src/payload': os.urandom(int(size))}, **more)

    def amend(self, *flags):
        self.init()
        return self.say('fleet', 'apply', self.dir, *flags)


class Router:
    """Stands at a hub's `public` addresses, and passes UDP on as a NAT does. choose(source address) names the
    address that the hub sees, which stands for a bearer, or is None to drop. `crossed` has each one's IP bytes, both ways."""

    def __init__(self, public, hub, choose):
        self.choose, self.crossed, self.front, self.back, self.last = choose, collections.Counter(), {}, {}, {}
        pair = lambda text: (text.split(':')[0], int(text.split(':')[1]))
        for outer, inner in zip(public, hub):
            self.front[self.bound(pair(outer))] = pair(inner)
        threading.Thread(target=self.carry, daemon=True).start()

    @staticmethod
    def bound(address):
        s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        s.bind(address)
        return s

    def carry(self):
        flows = {}
        while True:
            for s in select.select([*self.front, *self.back], [], [])[0]:
                data, source = s.recvfrom(65536)
                if s in self.back:
                    front, caller, seen_as = self.back[s]
                    if self.choose(caller[0]) == seen_as:
                        self.crossed[seen_as] += len(data) + 28
                        front.sendto(data, caller)
                elif seen_as := self.choose(source[0]):
                    if (flow := (s, source, seen_as)) not in flows:
                        flows[flow] = self.bound((seen_as, 0))
                        self.back[flows[flow]] = flow
                    self.crossed[seen_as] += len(data) + 28
                    flows[flow].sendto(data, self.front[s])
                    self.last[seen_as] = data


class Forwarder:
    """Passes TCP on, from a source address if one is given. `down` counts the bytes towards the caller."""
    calls = 0

    def __init__(self, outer, inner, source=''):
        pair = lambda text: (text.split(':')[0], int(text.split(':')[1]))
        self.down, self.listener, self.inner, self.source = 0, socket.create_server(pair(outer)), pair(inner), source
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            caller, _ = self.listener.accept()
            self.calls += 1
            try:
                hub = socket.create_connection(self.inner, source_address=(self.source, 0))
            except OSError:
                caller.close()
                continue
            for ends in (caller, hub, 0), (hub, caller, 1):
                threading.Thread(target=self.pipe, args=ends, daemon=True).start()

    def pipe(self, source, sink, counts):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
                if counts:
                    self.down += len(data)
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def programs(f):
    """The last byte of each node's program, which is what `upgrade_file` added."""
    def last(process):
        with contextlib.suppress(OSError), open(f'/proc/{process.pid}/exe', 'rb') as program:
            program.seek(-1, 2)
            return program.read()
    return {node: last(process) for node, process in list(f.running.items())}
