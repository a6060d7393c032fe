// Every buffer, store, keeper and ledger member, by name.

import {$, el, number, percent, show, size, span, title, SIGNS} from './dom.js';

export function drawMachines({nodes, keepers, ledger_members: members, health}) {
  const traffic = new Map(health.machines?.map(m => [m.name, m]));
  const slow = new Set(health.limits?.filter(l => l.slow && l.kind !== 'sender').map(l => l.name));
  const locations = [...new Set(nodes.map(n => n.location))].sort((a, b) => (b === 'readout') - (a === 'readout'));
  show($('machines'),
    ...locations.map(location => {
      const here = nodes.filter(n => n.location === location);
      return group(title(location), here.map(n => machine(n, traffic.get(n.name), slow.has(n.name))), `${here[0].role}s up`);
    }),
    keepers && group('Keepers', keepers.map(k => k.up ? working(k.name, '') : silent(k)), 'keepers up'),
    members && group('Ledger', members.map(member), 'members serve'));
}

// Those that are out come first, since there may be eighty.
function group(name, chips, what) {
  const out = chips.filter(chip => chip.classList.contains('silent')), up = chips.filter(chip => !out.includes(chip));
  return el('div', {className: 'group'},
    el('p', {}, el('b', {}, name), `${up.length} of ${chips.length} ${what}`),
    el('div', {className: 'nodes'}, ...out, ...up));
}

const working = (name, note) => el('span', {className: 'node'}, el('span', {}, name), el('span', {}, note));
const out = (name, why) => el('span', {className: 'node silent'}, `${SIGNS.alarm} ${name} ${why}`);
const silent = n => out(n.name, `silent for ${span(Math.round(n.silent_s))}`);
const member = m => m.serving ? working(m.name, m.leads && 'leads') : out(m.name, m.problem);

function machine(n, traffic, slow) {
  const disksOut = n.disks_out && `${n.disks_out.length} of ${n.disks} disks out`;
  if (n.foreign) return out(n.name, 'has a disk from before a wipe');
  if (!n.up) return n.disks_out?.length === n.disks ? out(n.name, 'has no disk in service') : silent(n);
  const fill = percent(n.used_bytes / Math.max(n.capacity_bytes, 1));
  const chip = working(n.name, [slow && `${SIGNS.warning} slow`, fill, traffic && `${size(traffic.rate)}/s, queue ${number(traffic.queue)}`,
    n.drained ? 'drained' : n.draining && 'draining', disksOut].filter(Boolean).join(', '));
  chip.classList.toggle('slow', slow);
  chip.title = `${size(n.used_bytes)} of ${size(n.capacity_bytes)}`;
  chip.style.setProperty('--fill', fill);
  return chip;
}
