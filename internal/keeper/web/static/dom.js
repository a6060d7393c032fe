// Small helpers for building the page. Text is only ever set as text, never as markup:
// some of it is written by the physicists' programs.

export const $ = id => document.getElementById(id);

export function el(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter(child => child || child === 0));
  return element;
}

// show replaces only what differs, so that text stays selected, and a button beside a changing figure can be clicked.
export const show = (parent, ...children) => patch(parent, el('div', {}, ...children));

function patch(parent, next) {
  const [olds, news] = [[...parent.childNodes], [...next.childNodes]];
  if (olds.length !== news.length) return parent.replaceChildren(...news);
  olds.forEach((old, i) => old.cloneNode().isEqualNode(news[i].cloneNode()) ? patch(old, news[i]) : old.replaceWith(news[i]));
}

export const table = (heads, rows) => el('table', {},
  el('tr', {}, ...heads.map(head => el('th', {}, head))),
  ...rows.map(cells => el('tr', {}, ...cells.map(cell => el('td', {}, cell)))));

export const note = (...children) => el('p', {className: 'soft'}, ...children);

export const colour = name => getComputedStyle(document.documentElement).getPropertyValue('--' + name);

// surface clears a canvas, and gives it a context that measures in CSS pixels.
export function surface(canvas, height, width = canvas.clientWidth) {
  canvas.style.height = height + 'px';
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const g = canvas.getContext('2d');
  g.scale(devicePixelRatio, devicePixelRatio);
  g.font = '11px ' + getComputedStyle(document.body).fontFamily;
  g.textBaseline = 'middle';
  return {g, width};
}

export function label(g, text, x, y, align = 'left', ink = 'soft') {
  g.fillStyle = colour(ink);
  g.textAlign = align;
  g.fillText(text, x, y);
}

// roundStep is the least of 1, 2, 5, 10, 20... that is at least x.
export function roundStep(x) {
  const power = 10 ** Math.floor(Math.log10(x));
  return power * [1, 2, 5, 10].find(m => m * power >= x);
}

export const SIGNS = {fine: '✔', warning: '▲', alarm: '✖'};

export const isRun = text => /^\d{1,19}$/.test(text);
export const number = n => n.toLocaleString('en');
export const percent = share => Math.round(100 * share) + '%';
export const title = name => name[0].toUpperCase() + name.slice(1);
export const timeOfDay = time => new Date(time).toLocaleTimeString('en-GB');

// Times are in the browser's zone. Only an axis leaves that out.
const MOMENT = new Intl.DateTimeFormat('en-GB',
  {day: 'numeric', month: 'short', year: 'numeric', hour: '2-digit', minute: '2-digit', second: '2-digit', timeZoneName: 'short'});
export const moment = time => MOMENT.format(new Date(time));

export function size(bytes) {
  const power = Math.min(Math.floor(Math.log10(Math.max(bytes, 1)) / 3), 5);
  const value = bytes / 1000 ** power;
  return `${Number(value.toFixed(value < 10 ? 1 : 0))} ${['B', 'kB', 'MB', 'GB', 'TB', 'PB'][power]}`;
}

export function span(seconds) {
  if (seconds > 0 && seconds < 0.1) return `${Math.ceil(seconds * 1000)} ms`;
  if (seconds < 100) return `${Number(seconds.toFixed(seconds < 10 ? 1 : 0))} s`;
  if (seconds < 6000) return `${Math.round(seconds / 60)} min`;
  return seconds < 172800 ? `${(seconds / 3600).toFixed(1)} h` : `${Math.round(seconds / 86400)} days`;
}
