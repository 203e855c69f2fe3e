// One metric's series over a span of time, with marks for what happened then.

import {h} from './dom.js';
import {clock, count, instant, minute, size} from './format.js';
import {muted} from './parts.js';

const number = value => value.toLocaleString('en', {maximumSignificantDigits: 3, notation: Math.abs(value) < 1e5 ? 'standard' : 'compact'});

const percent = value => `${Math.round(100 * value)}%`;

const metrics = {
  lodestar_app_cpu_cores: ['Apps’ processor', value => `${number(value)} cores`],
  lodestar_app_memory_bytes: ['Apps’ memory', size],
  lodestar_app_data_bytes: ['Apps’ data', size],
  lodestar_app_series_dropped: ['Series past the limit', number],
  lodestar_machine_cpu_ratio: ['Processors busy', percent],
  lodestar_machine_memory_available_bytes: ['Memory available', size],
  lodestar_machine_disk_free_bytes: ['Disk free', percent],
};

const isCounter = name => /_(total|count|sum|bucket)$/.test(name);

// pointsOf gives [time, value] pairs. A counter's are its rate, and one that has fallen has begun again at 0.
function pointsOf({times, values}, counts) {
  const points = times.map((time, i) => [time * 1000, values[i]]);
  return counts ? points.slice(1).map(([time, value], i) => [time, (value < values[i] ? value : value - values[i]) / (times[i + 1] - times[i])]) : points;
}

// pathOf breaks a line where samples are missing. Each stretch begins with a dot, so that a lone sample shows.
function pathOf(points, x, y, length) {
  const gaps = points.slice(1).map(([time], i) => time - points[i][0]);
  const usual = i => Math.max(5 * minute, length / 120, ...gaps.slice(Math.max(0, i - 4), i), ...gaps.slice(i + 1, i + 5));
  return points.map(([time, value], i) => i > 0 && gaps[i - 1] <= 3 * usual(i - 1) ? `L${x(time)} ${y(value)}` : `M${x(time)} ${y(value)}h0`).join('');
}

const nameOf = series => [series.app, series.source, ...Object.entries(series.labels ?? {}).map(([name, value]) => name === 'path' ? value : `${name}=${value}`)].filter(Boolean).join(' ');

// plots draws free disk as a share, since a small disk that fills would lie flat beside a large one.
export function plots(all, from, to, marks) {
  const shares = one => one.name !== 'lodestar_machine_disk_free_bytes' ? one : {...one, series: one.series.map(series => {
    const whole = series.size || Math.max(1, ...series.values);
    return {...series, values: series.values.map(value => value / whole), last: size(series.values.at(-1))};
  })};
  return h('div.plots', all.map(one => plot(shares(one), from, to, marks)));
}

function plot({name, series, more}, from, to, marks) {
  const counts = isCounter(name), [title, unit] = metrics[name] ?? (counts ? [`${name}, a second`, number] : [name, name.endsWith('_bytes') ? size : number]);
  const lines = series.map(one => ({name: nameOf(one), last: one.last, points: pointsOf(one, counts)})).filter(line => line.points.length > 0);
  const values = lines.flatMap(line => line.points.map(([, value]) => value)), low = Math.min(0, ...values), high = Math.max(0, ...values);
  const x = time => (1000 * (time - from) / (to - from)).toFixed(1), y = value => (98 - 94 * (value - low) / (high - low || 1)).toFixed(1);
  return h('figure.plot', {key: name},
    h('figcaption', h('b', title), muted(`${low < 0 ? unit(low) : 0} to ${unit(high)}`)),
    h('svg', {viewBox: '0 0 1000 100', preserveAspectRatio: 'none', role: 'img', 'aria-label': title},
      marks.map(mark => h('path.mark', {class: mark.look, d: `M${x(instant(mark.time))} 0v100`})),
      lines.map((line, i) => h('path.line', {class: `series${i}`, d: pathOf(line.points, x, y, to - from)}))),
    h('div.ends', [from, (from + to) / 2, to].map(time => muted(clock(time)))),
    h('ul', lines.map((line, i) => h('li', h('svg', {viewBox: '0 0 20 2', 'aria-hidden': 'true'}, h('path.line', {class: `series${i}`, d: 'M0 1h20'})),
      h('span', {title: line.name}, line.name), h('b', {title: `at ${clock(line.points.at(-1)[0])}`}, line.last ?? unit(line.points.at(-1)[1]))))),
    more > 0 && muted(`and ${count(more, 'other')}`));
}
