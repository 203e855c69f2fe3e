// What has come home from an app's outbox, and what waits.

import {confirm} from './actions/confirm.js';
import {post, withQuery} from './api.js';
import {h} from './dom.js';
import {downloadAs} from './download.js';
import {count, sentence, size} from './format.js';
import {anyApp, deploys, read} from './live.js';
import {button, card, empty, fold, muted, table, warning, when} from './parts.js';
import {refine, route} from './route.js';

// The files of so many of a box's last crates are listed.
const crates = 20;

const keyOf = row => `${row.box} ${row.cluster}`;
const nameOf = ({app, box, cluster}) => ({app, box, cluster});
const amount = ({files, bytes}) => `${count(files, 'file')}, ${size(bytes)}`;

export function outboxCard(app) {
  const rows = read(withQuery('outboxes', {app}), anyApp);
  if (!rows?.length) return null;
  const opened = rows.find(row => keyOf(row) === route().query.box);
  return card('Outbox', null,
    fold('outbox', rows.toSorted((a, b) => Boolean(b.waiting) - Boolean(a.waiting)), 10, shown => table(shown, keyOf, {
      'Box': row => row.box,
      'Cluster': row => row.cluster,
      'Home': ({home}) => home.taken ? [amount(home), ', to ', when(home.taken), gap(home.gap)] : muted('Nothing yet'),
      'Waiting': ({waiting}) => backlog(waiting),
      '': row => row.home.files > 0 && button(row === opened ? 'Hide files' : 'Files', () => refine({box: row === opened ? '' : keyOf(row)}), {key: 'toggle', 'aria-expanded': String(row === opened)}),
    }, row => ({class: row === opened && 'chosen'}))),
    opened && files(opened));
}

const gap = lost => lost && h('p', warning(['The ground was restored, and may have lost files taken after ', when(lost.from), lost.until && [' and before ', when(lost.until)]]));

function backlog(waiting) {
  if (!waiting) return muted('Nothing');
  const {files: some, eta, growsDaily, carriesDaily, refused, problem} = waiting;
  const outlook = growsDaily > carriesDaily ? h('p', warning(`Grows ${size(growsDaily)} a day, and the plan carries ${size(carriesDaily)}`))
    : eta ? [', home at best at ', when(eta)] : h('p', warning('The plan does not carry it'));
  return [some > 0 && [amount(waiting), outlook], refused > 0 && h('p', warning(`Full, and refuses ${count(refused, 'file')}`)), problem && h('p', warning(sentence(problem)))];
}

function files(row) {
  const after = Math.max(0, row.home.crate - crates), list = read(withQuery('outboxes/files', {...nameOf(row), after}), anyApp)?.files.toReversed();
  if (!list?.length) return list && empty('The ground keeps none of its files.');
  return [
    fold('outbox files', list, 10, shown => table(shown, file => file.id, {
      'Name': file => file.name, 'Size#': file => size(file.size), 'Taken': file => when(file.taken), 'Machine#': file => file.machine, 'Crate#': file => file.crate,
      '': file => h('div.actions', button('Download', () => downloadAs(withQuery('outboxes/file', {...nameOf(row), crate: file.crate, name: file.name}), file.name)),
        deploys() && button('Discard up to here', () => discard(row, file.crate))),
    })),
    list.length < row.home.files && h('p', muted('lodestar outbox get downloads the earlier ones too.')),
  ];
}

function discard(row, through) {
  const path = 'outboxes/discards', request = () => ({...nameOf(row), through});
  confirm({
    title: `Discard files of ${row.app}/${row.box}`, label: 'Discard', path, request, deliver: () => post(path, request()),
    note: `This deletes from the ground, for good, every file that came from ${row.cluster} in crate ${through} or before it.`,
  });
}
