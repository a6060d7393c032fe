// Four figures, each over its recent history.

import {$, colour, el, label, number, percent, roundStep, show, size, span, surface, timeOfDay, title} from './dom.js';

const HEIGHT = 120, LEFT = 56, TOP = 8, BOTTOM = 18;
const SITE_INKS = ['first', 'second'];
const SOLID = [], DASHED = [6, 3], DOTTED = [2, 3];

// How far back each history reaches, and the silence that breaks a line, in milliseconds.
const HISTORIES = {short: {reach: 300e3, gap: 10e3}, long: {reach: 4 * 3600e3, gap: 90e3}};

export function drawCharts({status: {health, as_of}, history}, which) {
  const time = {...HISTORIES[which], now: Date.parse(as_of), points: history};
  const sites = health.sites;
  // One site's lines are the thicker, so both show where they coincide.
  const bySite = (field, suffix, dash) =>
    sites.map((site, i) => ({name: title(site.name) + suffix, ink: SITE_INKS[i], dash, width: i ? 1.5 : 3, of: p => p[field][i]}));

  figure('fill', ...buffers(health));
  chart('fill', time, () => linear(1, percent), [
    {name: 'fullest buffer', ink: 'first', dash: SOLID, width: 3, of: p => p.fill},
    {name: 'pinned', ink: 'second', dash: DASHED, of: p => p.pinned},
  ]);

  figure('rates', health.buffers.length ? `${size(health.intake_rate)}/s into the buffers` : 'Intake unknown',
    sites.map(linkUse).join(' · '));
  chart('rates', time, most => linear(roundStep(Math.max(most, 1e3)), y => size(y) + '/s'),
    [...bySite('live', ' live', SOLID), ...bySite('backfill', ' backfill', DASHED)]);

  figure('debt', ...debt(sites));
  chart('debt', time, most => linear(roundStep(Math.max(most, 1e3)), size), bySite('debt', '', SOLID));

  figure('waits', health.median_wait_s ? `${span(health.median_wait_s)} typically` : 'No new results',
    (health.longest_wait_s ? `Longest ${span(health.longest_wait_s)} · ` : '') + `${number(health.unprocessed)} waiting`);
  chart('waits', time, most => logarithmic(most * 1.5, health.deadline_s), [
    {name: 'median', ink: 'first', dash: SOLID, width: 3, of: p => p.wait || NaN},
    {name: 'oldest waiting', ink: 'second', dash: DASHED, of: p => p.oldest},
    {name: 'deadline', ink: 'ink', dash: DOTTED, of: () => health.deadline_s},
  ]);
}

function linkUse({name, live_rate: live, backfill_rate: backfill, link_capacity: capacity}) {
  const use = capacity ? `, ${percent(Math.min((live + backfill) / capacity, 1))} of ${size(capacity)}/s` : '';
  return `${title(name)} ${size(live + backfill)}/s${use}`;
}

function buffers({buffers: all, refusing}) {
  if (!all.length) return ['No buffer answers', ''];
  const least = field => Math.min(...all.map(b => b[field] ?? Infinity));
  const fill = `${percent(Math.max(...all.map(b => b.fill)))} full`;
  if (refusing) return ['Refusing frames', fill];
  if (least('throttle_s') < Infinity) return [`Throttling in ${span(least('throttle_s'))}`, fill];
  return [fill, least('headroom_s') < Infinity ? `Room for ${span(least('headroom_s'))} without any site` : 'No frames are being taken'];
}

function debt(sites) {
  const [site] = sites.filter(s => s.behind).sort((a, b) => b.debt_bytes - a.debt_bytes);
  if (!site && sites.some(s => s.silent)) return ['None known', 'A site does not answer'];
  if (!site) return ['None', 'Only the newest frames are on their way'];
  const outlook = site.repay_s ? `Repaid in about ${span(Math.ceil(site.repay_s))}` : site.silent ? 'Repayment waits for its return' : 'Not shrinking';
  return [`${size(site.debt_bytes)} to ${title(site.name)}`, outlook];
}

const figure = (id, headline, detail) => show($(id + '-now'), el('b', {}, headline), detail);

// A scale places a value between 0 and 1, and names a few.
const linear = (top, format) => ({place: y => y / top, ticks: [0, top / 2, top], format});

// Waits are seconds and the deadline is minutes: only a logarithm shows both.
function logarithmic(top, deadline) {
  const floor = 0.1;
  return {place: y => Math.log(Math.max(y, floor) / floor) / Math.log(top / floor), ticks: [floor, 1, 10, 60].filter(y => y < deadline / 3).concat(deadline), format: span};
}

function chart(id, {points, now, reach, gap}, scaleFor, lines) {
  const {g, width} = surface($(id), HEIGHT);
  const scale = scaleFor(Math.max(1, ...lines.flatMap(line => points.map(line.of)).filter(Number.isFinite)));
  const since = Math.max(now - reach, Math.min(points[0]?.at ?? now, now - 60e3));
  const x = at => LEFT + (width - LEFT) * (at - since) / (now - since);
  const y = value => TOP + (HEIGHT - TOP - BOTTOM) * (1 - scale.place(value));

  for (const tick of scale.ticks) {
    label(g, scale.format(tick), LEFT - 5, y(tick), 'right');
    g.fillStyle = colour('line');
    g.fillRect(LEFT, Math.round(y(tick)), width, 1);
  }
  label(g, timeOfDay(since), LEFT, HEIGHT - 6);
  label(g, timeOfDay(now), width, HEIGHT - 6, 'right');
  for (const line of lines) {
    g.beginPath();
    let last = -Infinity;
    for (const p of points.filter(p => p.at >= since && Number.isFinite(line.of(p)))) {
      g[p.at - last > gap ? 'moveTo' : 'lineTo'](x(p.at), y(line.of(p)));
      last = p.at;
    }
    stroke(g, line);
  }
  $(id + '-key').replaceChildren(...lines.map(key));
}

function stroke(g, {ink, dash, width = 1.5}) {
  Object.assign(g, {strokeStyle: colour(ink), lineWidth: width, lineJoin: 'round'});
  g.setLineDash(dash);
  g.stroke();
}

function key(line) {
  const swatch = el('canvas'), {g} = surface(swatch, 14, 22);
  g.moveTo(0, 7);
  g.lineTo(22, 7);
  stroke(g, line);
  return el('span', {}, swatch, line.name);
}
