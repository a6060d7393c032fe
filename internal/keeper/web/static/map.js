// Streams against time: a pane for each site, and one for the prompt results.

import {$, colour, el, label, number, roundStep, surface, timeOfDay, title} from './dom.js';

// In the order of drawing: the worse a state, the later, and the wider its least mark,
// so that one lost frame among millions is seen.
const STATES = {
  saved: {fill: 'calm', means: 'and here'},
  done: {fill: 'calm', means: 'has its result', last: true},
  waiting: {fill: 'pale', means: 'for a result', last: true},
  cancelled: {fill: 'grey', means: 'and gets no result', last: true},
  unprocessed: {fill: 'grey', texture: 'dots', ink: 'card', means: 'in a run with no prompt pass', last: true},
  buffered: {fill: 'pale', means: 'in a buffer only'},
  owed: {fill: 'owed', texture: 'dots', ink: 'warning', means: 'or unreadable here', least: 1},
  held: {fill: 'held', texture: 'stripes', ink: 'card', means: 'at one site only', least: 1},
  unknown: {fill: 'grey', texture: 'bars', ink: 'card', means: '', least: 2},
  failed: {fill: 'failed', texture: 'dots', ink: 'card', means: 'in the program', least: 3, last: true},
  lost: {fill: 'bad', texture: 'crosses', ink: 'ink', means: '', least: 3},
};

const TEXTURES = {
  dots: (x, y) => x % 4 === 1 && y % 4 === 1,
  stripes: (x, y) => (x + y) % 8 === 0,
  bars: x => x % 4 === 0,
  crosses: (x, y) => (x + y) % 8 === 0 || x === y,
};

const TOP = 22, BOTTOM = 32, GAP = 14, TALL = 480, DRAG = 6;

function paint(g, {fill, texture, ink}) {
  if (!texture) return colour(fill);
  const tile = el('canvas', {width: 8, height: 8}), t = tile.getContext('2d');
  t.fillStyle = colour(fill);
  t.fillRect(0, 0, 8, 8);
  t.fillStyle = colour(ink);
  for (let i = 0; i < 64; i++) if (TEXTURES[texture](i % 8, i >> 3)) t.fillRect(i % 8, i >> 3, 1, 1);
  return g.createPattern(tile, 'repeat');
}

function drawLegend() {
  const entries = Object.entries(STATES).sort(([, a], [, b]) => !!a.last - !!b.last);
  $('legend').replaceChildren(...entries.map(([name, state]) => {
    const swatch = el('canvas'), {g} = surface(swatch, 14, 22);
    g.fillStyle = paint(g, state);
    g.fillRect(0, 0, 22, 14);
    return el('span', {}, swatch, el('b', {}, name), state.means);
  }));
}

export class FrameMap {
  constructor(canvas, onFrame, onRange) {
    this.canvas = canvas;
    canvas.onpointerdown = e => {
      this.pressed = this.at(e);
      canvas.setPointerCapture(e.pointerId);
    };
    canvas.onpointermove = e => this.hover(e);
    canvas.onpointerleave = canvas.onpointercancel = () => {
      this.pressed = this.dragged = null;
      $('tip').hidden = true;
    };
    canvas.onpointerup = () => {
      const {pressed, dragged} = this;
      canvas.onpointerleave();
      if (dragged) {
        const [from, last] = [pressed.x, dragged].map(x => this.frameAt(pressed.pane, x)).sort((a, b) => a - b);
        onRange({from, to: last + 1});
      } else if (pressed?.state) {
        onFrame(pressed.stream, pressed.frame);
      }
    };
  }

  draw(map, sites) {
    Object.assign(this, {map, sites});
    drawLegend();
    if (!map?.rows.length) {
      const {g, width} = surface(this.canvas, 80);
      return label(g, 'No frames to show.', width / 2, 40, 'center');
    }
    this.rowHeight = Math.min(Math.max(Math.floor(TALL / map.rows.length), 1), 24);
    this.height = this.rowHeight * map.rows.length;
    const {g, width} = surface(this.canvas, TOP + this.height + BOTTOM);
    this.left = Math.ceil(Math.min(Math.max(...map.rows.map(row => g.measureText(row.stream).width)), 140)) + 8;
    this.width = Math.floor((width - this.left - 2 * GAP) / 3);

    const every = roundStep(Math.max(18 / this.rowHeight, 1));
    map.rows.forEach((row, i) => i % every || label(g, row.stream, this.left - 6, TOP + (i + 0.5) * this.rowHeight, 'right'));
    for (const pane of [0, 1, 2]) {
      this.drawFrames(g, pane);
      this.drawAxis(g, pane);
    }
    g.font = g.font.replace('11px', 'bold 14px');
    sites.forEach((site, pane) =>
      label(g, title(site.name) + (site.silent ? ' ▲ no store answers' : ''), this.x(pane, map.from), 9, 'left', site.silent ? 'warning' : 'ink'));
    label(g, 'Prompt results', this.x(2, map.from), 9, 'left', 'ink');
    if (this.dragged) {
      g.fillStyle = colour('ink');
      g.globalAlpha = 0.25;
      g.fillRect(this.pressed.x, TOP, this.dragged - this.pressed.x, this.height);
    }
  }

  drawFrames(g, pane) {
    const {map, rowHeight} = this;
    g.fillStyle = colour('page');
    g.fillRect(this.x(pane, map.from), TOP, this.width, this.height);
    for (const [name, state] of Object.entries(STATES)) {
      g.fillStyle = paint(g, state);
      const height = Math.max(rowHeight - (rowHeight > 5), state.least ?? 0);
      map.rows.forEach((row, i) => {
        for (const [from, to] of pairs(row.panes[pane][name])) {
          const x = this.x(pane, from);
          g.fillRect(x, TOP + i * rowHeight, Math.max(this.x(pane, to) - x, state.least ?? 0), height);
        }
      });
    }
  }

  drawAxis(g, pane) {
    const {from, to, opened, period} = this.map, y = TOP + this.height;
    const step = roundStep(Math.max((to - from) * 70 / this.width, 1));
    for (let n = Math.ceil(from / step) * step; n < to && this.x(pane, n) < this.x(pane, to) - 56; n += step) {
      label(g, number(n), this.x(pane, n) + 3, y + 11);
      if (opened) label(g, timeOfDay(opened + n * period), this.x(pane, n) + 3, y + 24);
      g.fillRect(this.x(pane, n), y, 1, 14);
    }
  }

  x(pane, frame) {
    const {from, to} = this.map;
    return Math.round(this.left + pane * (this.width + GAP) + this.width * (frame - from) / (to - from));
  }

  frameAt(pane, x) {
    const {from, to} = this.map;
    return clamp(from + Math.floor((x - this.x(pane, from)) / this.width * (to - from)), from, to - 1);
  }

  // at is the frame under the pointer, or a worse one that is drawn within a few pixels:
  // a lost frame is far smaller than a hand can aim at.
  at({offsetX: x, offsetY: y}) {
    const pane = Math.floor((x - this.left) / (this.width + GAP)), row = Math.floor((y - TOP) / this.rowHeight);
    if (!this.map?.rows[row] || !(pane >= 0 && pane <= 2)) return null;
    const found = {x, pane, stream: this.map.rows[row].stream, frame: this.frameAt(pane, x)};
    const small = this.x(0, this.map.from + 1) - this.x(0, this.map.from) < 6;
    for (const [state, {least = 0}] of Object.entries(STATES).reverse()) {
      const reach = least > 1 ? least : 0, rows = this.rowHeight < 6 ? Math.ceil(reach / this.rowHeight) : 0;
      const [low, high] = [x - reach * small, x + reach * small].map(edge => this.frameAt(pane, edge));
      for (const {stream, panes} of [this.map.rows[row], ...this.map.rows.slice(Math.max(row - rows, 0), row + rows + 1)]) {
        const range = pairs(panes[pane][state]).find(([from, to]) => from <= high && low < to);
        if (range) return {...found, stream, state, frame: clamp(found.frame, range[0], range[1] - 1)};
      }
    }
    return found;
  }

  hover(e) {
    if (this.pressed && (this.dragged || Math.abs(e.offsetX - this.pressed.x) > DRAG)) {
      this.dragged = e.offsetX;
      this.draw(this.map, this.sites);
    }
    const at = this.at(e), tip = $('tip');
    if (tip.hidden = !at?.state) return;
    tip.textContent = `${at.stream}, frame ${number(at.frame)}: ${at.state}`;
    tip.style.left = Math.min(e.clientX + 14, innerWidth - tip.offsetWidth - 20) + 'px';
    tip.style.top = e.clientY + 14 + 'px';
  }
}

const clamp = (x, low, high) => Math.min(Math.max(x, low), high);

const pairs = (ends = []) => Array.from({length: ends.length / 2}, (_, i) => [ends[2 * i], ends[2 * i + 1]]);
