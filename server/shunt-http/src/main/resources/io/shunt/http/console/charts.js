// The summary tiles and the time series, from the per-second query counts of a status.

import {
  createElement, createSvgElement, formatCount, formatMillis, formatNumber, formatPercent, formatTime, getElement,
  roundUpToStep,
} from './dom.js';
import {isLagging} from './fleet.js';

const CHART_SECONDS = 120;
const SUMMARY_SECONDS = 60;
const RATE_SECONDS = 5;
// The coordinators were probed up to a second before the status was built, so later seconds may be incomplete.
const SETTLING_SECONDS = 2;
const HEIGHT = 124;
const MARGIN = {left: 44, right: 6, top: 8, bottom: 18};

const sumValues = values => values.reduce((total, value) => total + value, 0);

const getLastSecond = status => Math.floor(status.collected_at_millis / 1000) - SETTLING_SECONDS;

function sumIntervals(intervals, bounds) {
  const latencyCounts = [...bounds, Infinity]
    .map((_, index) => sumValues(intervals.map(interval => interval.latency_counts[index] ?? 0)));
  const missedCount = sumValues(intervals.map(interval => interval.missed_count));
  const queryCount = sumValues(latencyCounts) + missedCount;
  return {
    queryCount,
    missedCount,
    replannedCount: sumValues(intervals.map(interval => interval.replanned_count)),
    sweptRowCount: sumValues(intervals.map(interval => interval.swept_row_count)),
    reusedRowCount: sumValues(intervals.map(interval => interval.reused_row_count)),
    missRate: queryCount === 0 ? null : missedCount / queryCount,
    getQuantile: quantile => estimateQuantile(latencyCounts, bounds, quantile),
  };
}

/** Interpolates within the quantile's bucket, as Prometheus does. Returns null if no query was answered. */
function estimateQuantile(counts, bounds, quantile) {
  let rank = quantile * sumValues(counts);
  if (rank === 0) {
    return null;
  }
  for (const [index, upperBound] of bounds.entries()) {
    if (rank <= counts[index]) {
      const lowerBound = bounds[index - 1] ?? 0;
      return lowerBound + (upperBound - lowerBound) * rank / counts[index];
    }
    rank -= counts[index];
  }
  return bounds.at(-1);
}

export function renderSummary(status) {
  const lastSecond = getLastSecond(status);
  const sumRecent = (seconds, isIncluded = () => true) => sumIntervals(
    status.intervals.filter(interval =>
      isIncluded(interval) && interval.epoch_second > lastSecond - seconds && interval.epoch_second <= lastSecond),
    status.latency_bounds_ms);
  const all = sumRecent(SUMMARY_SECONDS);
  const [screenP99, sweepP99] = [false, true]
    .map(sweep => sumRecent(SUMMARY_SECONDS, interval => interval.sweep === sweep).getQuantile(0.99))
    .map(millis => millis === null ? '–' : formatMillis(millis));
  const unhealthy = Object.entries(Object.groupBy(status.nodes.filter(node => node.health !== 'ready'), node => node.health));
  const readyCount = status.nodes.filter(node => node.health === 'ready').length;
  const laggingCount = status.nodes.filter(node => isLagging(node, status)).length;
  const recoveringCount = status.nodes.filter(node => node.recovering_group_count > 0).length;
  const tiles = [
    ['Miss rate, 1 min', all.missRate === null ? '–' : formatPercent(all.missRate),
      `${formatCount(all.missedCount)} of ${formatCount(all.queryCount)} queries`, all.missRate > 0.0001],
    ['Screen p99, 1 min', screenP99, `sweep ${sweepP99}`, false],
    ['Queries per second', formatCount(sumRecent(RATE_SECONDS).queryCount / RATE_SECONDS),
      `${formatCount(all.replannedCount)} replanned in 1 min`, false],
    ['Reused, 1 min', all.sweptRowCount === 0 ? '–' : formatPercent(all.reusedRowCount / all.sweptRowCount),
      `of ${formatCount(all.sweptRowCount)} swept rows`, false],
    ['Nodes ready', `${readyCount} / ${status.nodes.length}`,
      unhealthy.map(([health, nodes]) => `${nodes.length} ${health}`).join(', ') || 'all healthy', unhealthy.length > 0],
    ['Rule version', status.rule_version || (status.catalog_leader ? 'none' : 'unknown'),
      laggingCount > 0 ? `${laggingCount} lagging` : 'no node lags', laggingCount > 0 || status.rule_version === 0],
    ['Catalog leader', status.catalog_leader || 'none',
      recoveringCount > 0 ? `${recoveringCount} intake in repair` : `topology epoch ${status.topology_epoch}`,
      status.catalog_leader === ''],
    ['Under-replicated', status.under_replicated_groups, describeGroups(status), status.under_replicated_groups > 0],
  ];
  getElement('summary').replaceChildren(...tiles.map(([title, value, detail, isWarning]) =>
    createElement('div', {class: `card tile${isWarning ? ' warning' : ''}`},
      createElement('h3', {}, title), createElement('strong', {}, value), createElement('span', {class: 'muted'}, detail))));
}

function describeGroups(status) {
  return [
    [status.changing_groups, 'copying'],
    [status.rack_dependent_groups, 'rack-dependent'],
    [status.zone_dependent_groups, 'zone-dependent'],
  ].filter(([count]) => count > 0).map(part => part.join(' ')).join(', ') || 'no group is copying';
}

export function renderCharts(status) {
  const lastSecond = getLastSecond(status);
  const intervalsBySecond = Map.groupBy(status.intervals, interval => interval.epoch_second);
  const sumEachSecond = isIncluded => Array.from({length: CHART_SECONDS}, (_, index) => sumIntervals(
    (intervalsBySecond.get(lastSecond - CHART_SECONDS + 1 + index) ?? []).filter(isIncluded), status.latency_bounds_ms));
  const screens = sumEachSecond(interval => !interval.sweep);
  const sweeps = sumEachSecond(interval => interval.sweep);
  renderChart('rate', lastSecond, 1, formatNumber, [
    ['screen', 'blue', screens.map(second => second.queryCount)],
    ['sweep', 'violet', sweeps.map(second => second.queryCount)],
    ['replanned', 'amber', sumEachSecond(() => true).map(second => second.replannedCount)],
  ]);
  renderChart('miss', lastSecond, 0.001, formatPercent, [
    ['screen', 'blue', screens.map(second => second.missRate)],
    ['sweep', 'violet', sweeps.map(second => second.missRate)],
  ]);
  renderChart('latency', lastSecond, 1, formatNumber, [
    ['screen p50', 'green', screens.map(second => second.getQuantile(0.5))],
    ['screen p99', 'blue', screens.map(second => second.getQuantile(0.99))],
    ['sweep p99', 'violet', sweeps.map(second => second.getQuantile(0.99))],
  ]);
}

/** Each series is [label, color, values], with one value a second and null for a gap. */
function renderChart(name, lastSecond, minScale, formatValue, series) {
  const container = getElement(`${name}-chart`);
  const width = container.clientWidth;
  const scale = roundUpToStep(Math.max(minScale, ...series.flatMap(([, , values]) => values)));
  const getX = index => MARGIN.left + index / (CHART_SECONDS - 1) * (width - MARGIN.left - MARGIN.right);
  const getY = value => HEIGHT - MARGIN.bottom - value / scale * (HEIGHT - MARGIN.top - MARGIN.bottom);
  const grid = [0, scale / 2, scale].flatMap(value => [
    createSvgElement('line', {class: 'grid', x1: MARGIN.left, x2: width - MARGIN.right, y1: getY(value), y2: getY(value)}),
    createSvgElement('text', {x: MARGIN.left - 6, y: getY(value) + 4, 'text-anchor': 'end'}, formatValue(value)),
  ]);
  const times = [[0, 'start'], [CHART_SECONDS / 2, 'middle'], [CHART_SECONDS - 1, 'end']].map(([index, anchor]) =>
    createSvgElement('text', {x: getX(index), y: HEIGHT - 2, 'text-anchor': anchor},
      formatTime((lastSecond - CHART_SECONDS + 1 + index) * 1000)));
  // The empty segment "h0" draws a point that has no neighbor as a dot.
  const lines = series.toReversed().map(([, color, values]) => createSvgElement('path', {
    class: `series ${color}`,
    d: values.map((value, index) => value === null
      ? ''
      : `${(values[index - 1] ?? null) === null ? 'M' : 'L'}${getX(index).toFixed(1)} ${getY(value).toFixed(1)}h0`).join(''),
  }));
  container.replaceChildren(createSvgElement('svg', {width, height: HEIGHT, role: 'img', 'aria-label': name}, grid, times, lines));
  getElement(`${name}-legend`).replaceChildren(...series.map(([label, color]) => createElement('span', {class: color}, label)));
}
