// Times are shown in UTC, and sizes in powers of 1,000, as on the command line.

import {now} from './live.js';

export const minute = 60_000, hour = 60 * minute, day = 24 * hour;

export function size(bytes) {
  const units = ['B', 'kB', 'MB', 'GB', 'TB', 'PB'];
  const power = Math.min(Math.floor(Math.log10(Math.max(Math.abs(bytes), 1) * 1.0005) / 3), units.length - 1);
  return `${Number((bytes / 1000 ** power).toPrecision(3))} ${units[power]}`;
}

// brief gives one unit, rounded down.
export function brief(milliseconds) {
  if (milliseconds < minute) return `${Math.floor(milliseconds / 1000)}s`;
  if (milliseconds < hour) return `${Math.floor(milliseconds / minute)}m`;
  return milliseconds < 2 * day ? `${Math.floor(milliseconds / hour)}h` : `${Math.floor(milliseconds / day)}d`;
}

export function span(milliseconds) {
  const rest = milliseconds % (milliseconds < 2 * day ? hour : day);
  return milliseconds >= hour && rest >= (milliseconds < 2 * day ? minute : hour) ? `${brief(milliseconds)} ${brief(rest)}` : brief(milliseconds);
}

export const instant = time => typeof time === 'string' ? Date.parse(time) : time;
export const iso = time => new Date(time).toISOString().replace(/\.\d+/, '');

const dates = new Intl.DateTimeFormat('en-GB', {timeZone: 'UTC', day: 'numeric', month: 'short'});
export const date = time => dates.format(instant(time));
export const timeOfDay = time => iso(time).slice(11, 16);

// clock leaves out the date if it is today's, and the year if it is near.
export function clock(time) {
  const at = instant(time), year = Math.abs(at - now()) > 180 * day ? ` ${iso(at).slice(0, 4)}` : '';
  return Math.floor(at / day) === Math.floor(now() / day) ? timeOfDay(at) : `${date(at)}${year} ${timeOfDay(at)}`;
}

// A bearer's contact lasts from 1970 to 2200, which stand for always.
export const isEndless = contact => instant(contact.start) === 0 && instant(contact.end) >= Date.UTC(2200);

export function relative(time) {
  const ahead = instant(time) - now();
  return ahead > 0 ? `in ${span(ahead)}` : `${span(-ahead)} ago`;
}

// ageOf a report is never less than the ground said, whatever the cluster's clock.
export const ageOf = sighting => Math.max(sighting.ageSeconds * 1000, now() - Date.parse(sighting.time));

export const figure = new Intl.NumberFormat('en').format;
export const count = (n, noun, plural = `${noun}s`) => `${figure(n)} ${n === 1 ? noun : plural}`;
export const money = amount => amount.toLocaleString('en', {maximumFractionDigits: amount < 9.995 ? 2 : 0, minimumFractionDigits: amount < 9.995 ? 2 : 0});
export const sum = (items, of) => items.reduce((total, item) => total + of(item), 0);
export const byName = new Intl.Collator('en', {numeric: true}).compare;
export const sentence = text => text && text[0].toUpperCase() + text.slice(1);
export const labelsOf = cluster => Object.entries(cluster.labels).map(([key, value]) => `${key}=${value}`);

export const names = (list, most = 3) => list.length > most + 1 ? `${list.slice(0, most).join(', ')} and ${list.length - most} more` : list.join(', ');

// The ground's messages name the command line's flags, of which the console has its own forms.
const remedies = [
  ['use --priority routine', 'choose the routine priority'],
  ['a role made with --privileged', 'a privileged role'],
  ['`rollout break-freeze`', '“Break the freeze”'],
  ['with --break-freeze', 'with “Break any freeze” ticked'],
  ['use --break-freeze', 'tick “Break any freeze”'],
  ['waive it with --abandon', 'tick “Waive required generations”'],
  ['rollback --abandon waives it', 'roll back with “Waive required generations” ticked'],
  ['unless --abandon waives it', 'unless “Waive required generations” is ticked'],
  ['unless a later --abandon calls it off', 'unless a later generation with “Waive required generations” ticked calls it off'],
  ['unless --abandon gives it up', 'unless “Waive required generations” is ticked'],
  ['roll back with --to, ', 'roll back to a generation of the history, '],
  ['roll back with --to ', 'roll back to generation '],
  [' with --epoch', ''],
  ['and --epoch', 'and what they count from'],
  ['run `lodestar login --sso`', 'sign on again'],
];
export const inConsoleWords = text => remedies.reduce((changed, [flag, words]) => changed.replaceAll(flag, words), text ?? '');
