import {h} from '../dom.js';
import {isLarge, read, search} from '../live.js';
import {card, choice, filter, heading} from '../parts.js';
import {behindCard, planButtons} from '../plan.js';
import {matcher} from '../route.js';
import {lanes, legend, mostCargo, plannedAndReal, readContacts, timeline} from '../timeline.js';

const spans = [['24', '24 h'], ['6', '6 h'], ['72', '3 days']];
const kinds = {outbound: lane => lane.outbound, booked: lane => lane.booked > 0, return: lane => !lane.outbound};

const mostLinks = 60;

function ofLargeFleet(hours, find) {
  const contacts = search('contacts', {withinSeconds: hours * 3600, find, links: mostLinks, cargo: mostCargo}), relays = read('relays');
  const others = new Set(['ground', ...relays?.map(relay => relay.name) ?? []]);
  return {contacts, clusters: relays && contacts?.flatMap(({from, to}) => [from, to]).filter(name => !others.has(name)).map(name => ({name}))};
}

export function contactsPage(query) {
  const hours = Number((spans.find(([value]) => value === query.hours) ?? spans[0])[0]);
  const large = isLarge(), {contacts, clusters} = large ? ofLargeFleet(hours, query.sites) : large === false ? {contacts: readContacts(hours), clusters: read('clusters')} : {};
  const wanted = matcher(query.sites), kind = Object.hasOwn(kinds, query.links) ? kinds[query.links] : kinds.outbound;
  const lines = contacts && clusters && lanes(contacts, clusters).filter(lane => kind(lane) && wanted(lane.from, lane.to));
  return [
    heading('Contacts', filter('sites', 'Filter sites'),
      choice('links', 'Links', [['outbound', 'Outbound'], ['booked', 'With cargo'], ['return', 'Return']]), choice('hours', 'Time ahead', spans), planButtons()),
    large && h('p.muted', `These are the first ${mostLinks} links. Filter by a site’s name for its own.`),
    lines && card('What each contact will carry', legend(), timeline(lines, hours)),
    lines && card('Planned and real', null, plannedAndReal(lines)),
    behindCard(),
  ];
}
