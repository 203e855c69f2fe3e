#!/usr/bin/env python3
"""A copy of a checkout that was cloned and pulled under two umasks is the same commit, so `apply` runs no job again.

With TRIGGER=0 the checkout is applied where it is.
"""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path[:0] = [str(pathlib.Path(__file__).resolve().parent / "lib")]
from repo import *


def shell(script):
    run('sh', '-ec', script, cwd=TMP, env=os.environ | {f'GIT_{who}_{key}': value for who in ('AUTHOR', 'COMMITTER') for key, value in (('NAME', 'ci'), ('EMAIL', 'ci@example.org'))})


with fleet() as up:
    repo = Pipeline(up, 'origin', [CANARY], None)
    repo.app('schema', 'j1', kind='Job')
    shell('''cd origin; git init -q; git add .; git commit -qm one; cd ..; (umask 022; git clone -q origin runner); sleep 3
             cd origin; echo 'create table t' > schema/2.sql; git add .; git commit -qm two; cd ../runner; umask 027; git pull -q; sleep 3; cd ..; cp -a runner copy''')
    apply = lambda path: repo.ok('apply', '-f', TMP / path, '--set', 'ci').text.splitlines()[-1]
    apply('origin')
    repo.wait('schema')
    said = apply('copy' if TRIGGER else 'runner')
    repo.wait('schema')
    finish(len(repo.starts('schema')) == 1, f'the same commit gave "{said}", and the job has run {len(repo.starts("schema"))} times')
