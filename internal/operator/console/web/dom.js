// Pages are functions that return a tree of h() nodes. Drawing changes only the
// elements that differ, so focus, scrolling and typing survive live updates.
// A string only ever becomes a text node or an attribute's value.

// h describes an element. tag is "name.class.class". Among the properties, key
// tells siblings apart, style is an object, and on* are listeners.
export function h(tag, properties, ...children) {
  if (properties?.constructor !== Object) {
    children.unshift(properties);
    properties = {};
  }
  return new Tree(tag, properties, flatten(children, []));
}

class Tree {
  constructor(tag, properties, children) {
    this.tag = tag;
    this.properties = properties;
    this.children = children;
  }
}

function flatten(children, into) {
  for (const child of children) {
    if (Array.isArray(child)) flatten(child, into);
    else if (child instanceof Tree) into.push(child);
    else if (child || child === 0) into.push(String(child));
  }
  return into;
}

// Control characters, and those that reverse the direction of what follows.
const unprintable = /[\0-\x08\x0b-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069]/g;
const printable = text => text.replaceAll('\r\n', '\n').replace(unprintable, c => `\\u${c.charCodeAt(0).toString(16).padStart(4, '0')}`);

const drawnAs = Symbol('the tree that a node shows');
const identity = tree => typeof tree === 'string' ? '' : `${tree.tag} ${tree.properties.key ?? ''}`;

function patchChildren(parent, trees) {
  const spare = Map.groupBy(parent.childNodes, node => identity(node[drawnAs] ?? ''));
  const nodes = trees.map(tree => spare.get(identity(tree))?.shift() ?? create(tree));
  for (const left of spare.values()) left.forEach(node => node.remove());
  let next = parent.firstChild;
  nodes.forEach((node, i) => {
    patch(node, trees[i]);
    if (node === next) next = next.nextSibling;
    else parent.insertBefore(node, next);
  });
}

function create(tree) {
  if (typeof tree === 'string') return document.createTextNode('');
  const [name] = tree.tag.split('.');
  return name === 'svg' || name === 'path' ? document.createElementNS('http://www.w3.org/2000/svg', name) : document.createElement(name);
}

function patch(node, tree) {
  const was = node[drawnAs];
  if (was === tree) return;
  node[drawnAs] = tree;
  if (typeof tree === 'string') {
    node.data = printable(tree);
    return;
  }
  if (was?.children.length === tree.children.length && tree.children.every((child, i) => alike(child, node.childNodes[i]?.[drawnAs]))) {
    tree.children.forEach((child, i) => patch(node.childNodes[i], child));
  } else {
    patchChildren(node, tree.children);
  }
  const before = was?.properties ?? {}, after = tree.properties;
  if (!was || before.class !== after.class) {
    const classes = [...tree.tag.split('.').slice(1), after.class || ''].join(' ').trim();
    if (was || classes) node.setAttribute('class', classes);
  }
  for (const name in before) if (!(name in after)) set(node, name, undefined);
  for (const name in after) if (after[name] !== before[name]) set(node, name, after[name]);
  // A select forgets a value for which it has no option yet.
  if (node instanceof HTMLSelectElement) set(node, 'value', after.value);
}

const alike = (a, b) => b !== undefined && a.tag === b.tag && a.properties?.key === b.properties?.key;

function set(element, name, value) {
  if (name === 'key' || name === 'class') return;
  if (name === 'style') for (const property in value) element.style.setProperty(property, value[property]);
  else if (name.startsWith('on') || name === 'checked') element[name] = value;
  else if (name === 'value') { if (element.value !== value) element.value = value; }
  else if (value === false || value == null) element.removeAttribute(name);
  else element.setAttribute(name, value === true ? '' : value);
}

let root, view, queued = false;

export function mount(element, describe) {
  [root, view] = [element, describe];
  draw();
}

export function draw() {
  queued = false;
  const focused = document.activeElement;
  patchChildren(root, flatten([view()], []));
  // Moving an element takes its focus away.
  if (focused !== document.activeElement && focused?.isConnected) focused.focus({preventScroll: true});
}

// redraw gathers a burst of changes into one frame.
export function redraw() {
  if (queued) return;
  queued = true;
  requestAnimationFrame(() => queued && draw());
}
