"""The owner of an image whose layers come and go, and a registry that notes which of them are pulled."""
import gzip, hashlib, http.server, io, json, pathlib, platform, random, re, shutil, tarfile, threading, time

import faults
from clients import serial, settled
from fleet import until, write

OCI = 'application/vnd.oci.image.'
KNOWN = 12  # the releases in which the ground looks for a layer, if its retention keeps as many


def sha(data):
    return 'sha256:' + hashlib.sha256(data).hexdigest()


def layer(files):
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode='w') as archive:
        for name, data in files.items():
            info = tarfile.TarInfo(name)
            info.size, info.mode = len(data), 0o755
            archive.addfile(info, io.BytesIO(data))
    return out.getvalue()


class Registry(http.server.ThreadingHTTPServer):
    def __init__(self):
        super().__init__(('127.0.0.1', 0), Pull)
        self.served, self.pulled = {'': b'{}'}, set()  # by the last part of the path
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        """A client may hang up, and tries TLS first."""

    def add(self, kind, data):
        self.served[sha(data)] = data
        return {'mediaType': OCI + kind, 'digest': sha(data), 'size': len(data)}

    def push(self, layers, command):
        """Returns the image's reference, and the digests under which its layers are pulled."""
        config = {'os': 'linux', 'architecture': {'aarch64': 'arm64', 'x86_64': 'amd64'}[platform.machine()], 'config': {'Cmd': command}, 'rootfs': {'type': 'layers', 'diff_ids': list(map(sha, layers))}}
        blobs = [self.add('layer.v1.tar+gzip', gzip.compress(tar, 1, mtime=0)) for tar in layers]
        manifest = {'schemaVersion': 2, 'mediaType': OCI + 'manifest.v1+json', 'config': self.add('config.v1+json', json.dumps(config).encode()), 'layers': blobs}
        self.served[tag := f'v{next(serial)}'] = self.served[self.add('manifest.v1+json', json.dumps(manifest).encode())['digest']]
        return f'docker://127.0.0.1:{self.server_port}/image:{tag}', [blob['digest'] for blob in blobs]


class Pull(http.server.BaseHTTPRequestHandler):
    default_request_version = 'HTTP/1.0'  # so that a TLS greeting is answered with 400

    def do_GET(self):
        name = self.path.rpartition('/')[2]
        self.send_response(200)
        self.send_header('Content-Type', OCI + 'manifest.v1+json' if '/manifests/' in self.path else 'application/octet-stream')
        self.send_header('Content-Length', len(self.server.served[name]))
        self.end_headers()
        if self.command == 'GET':
            self.server.pulled.add(name)
            self.wfile.write(self.server.served[name])
    do_HEAD = do_GET

    def log_message(self, *_):
        pass


def imager(f, app):
    """Each image has two of five large layers, which overwrite each other's files. It stays up only if it sees the files that it should."""
    r, registry, cluster, saved = random.Random(f'{f.seed} {app}'), Registry(), f.clusters[0], []
    shell = layer({'bin/busybox': pathlib.Path(shutil.which('busybox')).read_bytes()})
    stock = [{f'app/{name}': r.randbytes(200_000) for name in r.sample('abcdefghij', 7)} for _ in range(5)]
    while not f.stop.wait(r.uniform(1, 4)):
        if r.random() < .4:  # a machine writes only this difference
            (edited := r.choice(stock))[r.choice(list(edited))] = r.randbytes(200_000)
        under, over, top = *r.sample(stock, 2), {'app/version': r.randbytes(16)}
        whole = hashlib.sha256(b''.join(data for _, data in sorted((under | over | top).items()))).hexdigest()
        script = f'cat /app/* | sha256sum | grep -q {whole} || exit 7; trap exit TERM; sleep 100000 & wait'
        reference, digests = registry.push([shell, *map(layer, (under, over, top))], ['/bin/busybox', 'sh', '-c', re.sub(r'\b(cat|sha256sum|grep|sleep)\b', r'/bin/busybox \1', script)])
        spec = {'runtime': 'container', 'artifact': reference, 'rollout': {'minHealthy': '60s', 'deadline': '1h'}}
        file = write(f.work / app, {'app.yaml': json.dumps({'metadata': {'name': app}, 'spec': spec})}) / 'app.yaml'
        registry.pulled.clear()
        began, done = time.time(), f.must('deploy', '-f', file, '--cluster', cluster, '--request-id', f'image-{next(serial)}', '-o', 'json')
        known = {digest for earlier in saved[-KNOWN:] for digest in earlier} & set(digests)
        f.log('pulled', app=app, began=began, known=len(known), again=len(known & registry.pulled))
        saved.append(digests)
        generation = json.loads(done.stdout)['generation']
        f.log('image', app=app, gen=generation, state=until(lambda: settled(f, app, cluster, generation), 150, .5))
    generation = json.loads(f.must('remove', app, '--cluster', cluster, '-o', 'json').stdout)['generation']
    until(lambda: settled(f, app, cluster, generation), 60, .5)  # its control group would outlive the run


def ground_faults(f):
    """Leaves quiet spells between them, in which no known layer may be pulled."""
    r = random.Random(f'{f.seed} ground faults')
    for kind in faults.deck(f, r, 'ground', ['kill', 'old', 'empty']):
        if f.stop.wait(r.uniform(20, 35)):
            return
        faults.strike(f, r, r.choice(f.of('ground')), kind, r.uniform(.2, 4))
        until(lambda: f.stop.is_set() or faults.ground_is_whole(f), 600)
        f.log('whole', site='ground')
