// Fields that write into a plain object of values, and the sending of a change.

import {throughElection} from '../api.js';
import {h, redraw} from '../dom.js';
import {byName, count, figure, labelsOf, names} from '../format.js';
import {mostClusters, reread} from '../live.js';
import {button, fold, muted, priorities} from '../parts.js';
import {matcher} from '../route.js';

const bound = (values, name) => ({name, value: values[name] ?? '', oninput: event => { values[name] = event.target.value; redraw(); }});

export const input = (values, name, label, properties) => h('label.field', {key: name}, label, h('input', {...bound(values, name), ...properties}));

export const lines = (values, name, label, properties) =>
  h('label.field', {key: name}, label, h('textarea', {...bound(values, name), rows: 2, autocomplete: 'off', spellcheck: 'false', ...properties}));

// secret is a text area, since an input would join the lines of a key in silence.
export function secret(values, name) {
  const lines = values[name]?.replace(/\n$/, '').split('\n').length;
  return h('label.field', {key: name}, `Secret ${name}`, h('textarea', {...bound(values, name), rows: Math.min(lines ?? 1, 6), autocomplete: 'off', spellcheck: 'false'}),
    values[name] && h('small', count(lines, 'line'), values[name].endsWith('\n') && ', ending with a line break'));
}

// select's options is a list of [value, label].
export const select = (values, name, label, options) =>
  h('label.field', {key: name}, label, h('select', bound(values, name), options.map(([value, text]) => h('option', {key: value, value}, text))));

export const priorityField = values => select(values, 'priority', 'Priority', priorities.map(name => [name, name]));
export const messageField = values => input(values, 'message', 'Message for the history', {maxlength: 1000});

export const checkbox = (values, name, label, properties) => h('label.check', {key: name},
  h('input', {type: 'checkbox', name, checked: Boolean(values[name]), onchange: event => { values[name] = event.target.checked; redraw(); }, ...properties}), label);

// filters has what was typed into the picker of each Set.
const filters = new WeakMap(), mostLabels = 40;

// picker chooses among clusters, one by one or by a label. chosen is a Set of names.
export function picker(title, clusters, chosen) {
  function toggle(group) {
    const all = group.every(({name}) => chosen.has(name));
    for (const {name} of group) all ? chosen.delete(name) : chosen.add(name);
    redraw();
  }
  const many = clusters.length > mostClusters, filter = filters.get(chosen) ?? '', wanted = matcher(filter);
  const found = filter ? clusters.filter(cluster => wanted(cluster.name, ...cluster.labels ? labelsOf(cluster) : [])) : clusters;
  const labelled = found.flatMap(cluster => cluster.labels ? labelsOf(cluster).map(label => ({label, name: cluster.name})) : []);
  const groups = [...Map.groupBy(labelled, cluster => cluster.label)].sort((a, b) => b[1].length - a[1].length).slice(0, mostLabels).sort((a, b) => byName(a[0], b[0]));
  const shortcut = (label, group) => button(label, () => toggle(group), {'aria-pressed': String(group.length > 0 && group.every(({name}) => chosen.has(name)))});
  return h('fieldset.picker', {key: title}, h('legend', title),
    many && h('p.actions', h('input', {type: 'search', 'aria-label': `Find ${title.toLowerCase()}`, placeholder: 'Names or labels', value: filter, oninput: event => { filters.set(chosen, event.target.value); redraw(); }}),
      h('b', `${figure(chosen.size)} of ${figure(clusters.length)} chosen`), muted(names(clusters.map(({name}) => name).filter(name => chosen.has(name))))),
    clusters.length > 1 && h('div.shortcuts', shortcut(filter ? `all ${figure(found.length)} found` : 'all', found), groups.map(([label, group]) => shortcut(label, group))),
    fold(title, found, many ? 30 : mostClusters, shown => h('div.boxes', shown.map(cluster => h('label.check', {key: cluster.name},
      h('input', {type: 'checkbox', value: cluster.name, checked: chosen.has(cluster.name), onchange: () => toggle([cluster])}), cluster.name)))));
}

export const clustersOf = rows => rows.map(row => ({name: row.cluster}));

// Change sends one change. If no answer comes, sending it again repeats the
// same request under the same id, so that it takes effect once.
export class Change {
  busy = false;
  error = null;
  unanswered = null;

  // send returns the answer, or undefined if there is an error to show, or null if it was busy.
  async send(request, deliver) {
    if (this.busy) return null;
    request = this.unanswered ?? {...request, requestId: crypto.randomUUID()};
    Object.assign(this, {busy: true, error: null, unanswered: null});
    redraw();
    try {
      return await throughElection(() => deliver(request));
    } catch (error) {
      this.error = error;
      if (error.kind !== 'unavailable') return;
      this.unanswered = request;
      error.message += '. It may or may not be saved; asking again is safe.';
    } finally {
      this.busy = false;
      reread();
    }
  }

  get locked() { return this.busy || Boolean(this.unanswered); }

  // The button stays enabled while it is busy, to keep the focus.
  button(label, ready, commit) {
    return button(this.busy ? 'Saving…' : this.unanswered ? 'Ask again' : label, ({target}) => target.form.reportValidity() && commit(), {
      key: 'commit', class: 'primary', disabled: !ready && !this.locked, 'aria-disabled': this.busy && 'true',
    });
  }
}

// A form is never submitted, so that a stray Enter in a field changes nothing.
export const form = (...content) => h('form', {onsubmit: event => event.preventDefault()}, content);

export const freezeField = values => checkbox(values, 'breakFreeze', 'Break any freeze or rollout window; this is audited');
