// The fleet by rack. Cells are updated in place, so a refresh of 800 nodes keeps focus and tooltips.

import {createElement, createFacts, formatCount, formatMillis, formatNumber, formatPercent, getElement} from './dom.js';

const MAX_LABELLED_NODE_COUNT = 80;
const ROLE_INITIALS = {intake: 'I', rule: 'R', mixed: 'M', coordinator: 'Q', catalog: 'C'};

const cellById = new Map();
let layoutKey = '';
let selectedId = null;

export const isLagging = (node, status) => node.rule_version !== undefined && node.rule_version < status.rule_version;

export function renderFleet(status) {
  const newLayoutKey = status.nodes.map(node => `${node.id}@${node.rack}`).join();
  if (newLayoutKey !== layoutKey) {
    layoutKey = newLayoutKey;
    buildRacks(status.nodes);
  }
  for (const node of status.nodes) {
    const cell = cellById.get(node.id);
    cell.className = `node ${node.health}${isLagging(node, status) ? ' lagging' : ''}`;
    cell.title = `${node.id}: ${node.health}`;
    cell.style.setProperty('--load', node.load);
    cell.setAttribute('aria-pressed', node.id === selectedId);
    cell.onclick = () => {
      selectedId = node.id === selectedId ? null : node.id;
      renderFleet(status);
    };
  }
  const selected = status.nodes.find(node => node.id === selectedId);
  getElement('node-detail').replaceChildren(...(selected ? createFacts(describeNode(selected)) : []));
}

function buildRacks(nodes) {
  const isLabelled = nodes.length <= MAX_LABELLED_NODE_COUNT;
  cellById.clear();
  for (const node of nodes) {
    cellById.set(node.id, createElement('button', {type: 'button'}, isLabelled ? node.id : ROLE_INITIALS[node.role]));
  }
  const racks = [...Map.groupBy(nodes, node => node.rack)].sort(([first], [second]) => first - second);
  getElement('racks').className = isLabelled ? 'labelled' : 'compact';
  getElement('racks').replaceChildren(...racks.map(([rack, members]) => createElement('div', {class: 'rack'},
    createElement('h3', {}, `Rack ${rack}`),
    createElement('div', {class: 'nodes'}, members.map(node => cellById.get(node.id))))));
}

function describeNode(node) {
  const identity = [['Node', node.id], ['Role', node.role], ['Address', node.address], ['Health', node.health]];
  if (node.health === 'unreachable') {
    return identity;
  }
  const isIntake = node.role === 'intake';
  return [
    ...identity,
    ['Waiting for', node.unready_reason || null],
    ['Scorers', node.scorer_problem || null],
    ['Rule version', node.rule_version ?? null],
    ['Load', formatPercent(node.load)],
    ['CPU', `${formatNumber(node.cpu_cores)} cores`],
    ['Backlog', formatMillis(node.backlog_ms)],
    ['Round trip', formatMillis(node.round_trip_ms)],
    ['Build', node.build],
    ['Uptime', `${formatCount(node.uptime_millis / 1000)} s`],
    ['Replicas', isIntake ? `${node.replica_count}${node.decommissioning ? ', decommissioning' : ''}` : null],
    ['Rows to copy', node.copy_remaining_row_count > 0 ? formatCount(node.copy_remaining_row_count) : null],
    ['Groups in repair', isIntake ? node.recovering_group_count : null],
    ['Repaired rows', isIntake ? formatCount(node.repaired_row_count) : null],
  ];
}
