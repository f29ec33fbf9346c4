// A pair of charts, packets and bits, in which each second or minute is one step that shows its status.

import { h, patch } from "../dom.js";
import { UNITS, UNKNOWN, bounded, day, minute, period, rate, si, time } from "../format.js";
import { explain, highestOf, isLacking, mayGrow } from "../series.js";
import { swatch } from "./parts.js";

/** @import { Layer, Span } from "../series.js" */
/**
 * @typedef {object} Picture
 * @property {Span} span
 * @property {Layer[]} layers
 * @property {boolean} [overlaid] each layer stands on zero, not on the one before
 * @property {Rate | null} [limit]
 * @property {string} [limitName]
 * @property {(number | undefined)[]} [baselines] for each step, in bits a second
 * @property {number} [pinned] the epoch to mark
 * @property {Mark[]} [marks] the attacks to mark
 * @property {Volume | null} [percentile] the 95th, to draw as a line
 */
/** @typedef {{ from: number, to: number, label: string, peak: Volume | null, href: string }} Mark */
/**
 * What a click on a step does, and what a drag across some does.
 * @typedef {{ pick?: (epoch: number, step: number) => void, zoom?: (from: number, to: number) => void }} Handlers
 */

/** Six keys and the rest. */
const MOST_LAYERS = 7;
const TICK_SECONDS = [
  ...[1, 2, 5, 15, 30, 60, 300, 600, 900, 1800, 3600, 7200, 10800, 21600, 43200],
  ...[1, 2, 5, 10, 30, 90].map((days) => 86_400 * days),
];
/** A shorter drag is a click, and a pointer this near to a mark is on it. */
const NEAR_PIXELS = 5;
const MOST_MARKS_IN_TIP = 3;
/** A narrower column may fall between two pixels, and not be drawn. */
const LEAST_COLUMN_PIXELS = 2;
const AXIS_REMS = 4;

const rem = () => parseFloat(getComputedStyle(document.documentElement).fontSize);
/** A canvas knows nothing of CSS variables. @param {string} variable such as `var(--text)` */
const paint = (variable) =>
  getComputedStyle(document.documentElement).getPropertyValue(variable.slice(4, -1));

/** @param {Handlers} handlers */
export function chartPair(handlers) {
  const charts = [new Chart("packets", handlers), new Chart("bytes", handlers)];
  const [keys, note] = [h(".keys"), h(".chart-note")];
  const statuses = ["open", "partial", "gap"].map((status) => {
    const point = status === "gap" ? undefined : { status: /** @type {Status} */ (status), missing: [] };
    return h("span", { title: explain(point)[0] }, h(`i.swatch.${status}`), point ? status : "no data");
  });
  return {
    element: h(
      "section.panel.charts",
      null,
      charts.map((chart) => chart.element),
      h("footer", null, keys, h(".keys.muted", null, statuses)),
      note,
    ),
    /** @param {Picture} picture @param {Child} legend @param {Child} [remark] */
    draw(picture, legend, remark) {
      patch(keys, legend);
      patch(note, remark);
      charts.forEach((chart) => chart.draw(picture));
    },
    close: () => charts.forEach((chart) => chart.close()),
  };
}

class Chart {
  #unit;
  #handlers;
  #box = h(".plot");
  #tip = h(".tip", { hidden: true });
  /** @type {Picture} */
  #picture = { span: { from: 0, step: 1, points: [] }, layers: [] };
  /** @type {import("uplot") | undefined} */
  #plot;
  #rem = 0;
  #resizes = new ResizeObserver(() => this.draw(this.#picture));

  /** @param {Unit} unit @param {Handlers} handlers */
  constructor(unit, handlers) {
    this.#unit = unit;
    this.#handlers = handlers;
    this.element = h("figure", null, h("figcaption", null, UNITS[unit].title), this.#box, this.#tip);
    this.#box.onclick = () => this.#handleClick();
    this.#box.classList.toggle("pickable", !!handlers.pick);
    this.#resizes.observe(this.#box);
  }

  close() {
    this.#resizes.disconnect();
    this.#plot?.destroy();
  }

  /** @param {Picture} picture */
  draw(picture) {
    this.#picture = picture;
    const size = { width: this.#box.clientWidth, height: this.#box.clientHeight };
    if (size.width === 0 || picture.span.points.length === 0) return;
    if (!this.#plot || this.#rem !== rem()) {
      this.#rem = rem();
      this.#plot?.destroy();
      this.#plot = new uPlot({ ...size, ...this.#options() }, this.#data(), this.#box);
    } else {
      if (size.width !== this.#plot.width || size.height !== this.#plot.height) this.#plot.setSize(size);
      this.#plot.setData(this.#data());
    }
    this.#drawTip();
  }

  /**
   * Each step is two points, its start and its end, so that a gap is as wide as what is unknown. Steps that are too
   * narrow to be seen are drawn as the highest of their neighbours.
   */
  #data() {
    const { span, layers, overlaid } = this.#picture;
    const times = span.points.flatMap((_, index) =>
      [index, index + 0.9999].map((at) => span.from + at * span.step),
    );
    /** @param {number} layer @param {number} index */
    const heightOf = (layer, index) =>
      ((layers[layer]?.volumes[index]?.[this.#unit] ?? 0) * UNITS[this.#unit].scale) /
      (span.points[index]?.seconds ?? span.step);
    const pixels = Math.max(1, this.#box.clientWidth - (AXIS_REMS + 1) * this.#rem);
    const drawn = highestOf(
      span.points.map((point, index) =>
        point ? layers.reduce((sum, _, layer) => sum + heightOf(layer, index), 0) : -1,
      ),
      Math.ceil((LEAST_COLUMN_PIXELS * span.points.length) / pixels),
    );
    const heights = span.points.map(() => 0);
    const series = Array.from({ length: MOST_LAYERS }, (_, layer) =>
      drawn.flatMap((source, index) => {
        const [point, volume] = [span.points[source], layers[layer]?.volumes[source]];
        if (overlaid ? !volume : !point || !layers[layer]) return [null, null];
        const height = heightOf(layer, source);
        heights[index] = overlaid ? height : heights[index] + height;
        return [heights[index], heights[index]];
      }),
    );
    // The top of a stack is painted first, and each lower layer over it.
    return /** @type {import("uplot").AlignedData} */ ([times, ...series.reverse()]);
  }

  /** @returns {Omit<import("uplot").Options, "width" | "height">} */
  #options() {
    const line = { stroke: paint("var(--grid)"), width: 1 };
    const axis = {
      stroke: paint("var(--muted)"),
      font: `${Math.round(0.8 * this.#rem)}px ${paint("var(--font)")}`,
      ticks: { show: false },
      gap: 0.5 * this.#rem,
    };
    const layers = Array.from({ length: MOST_LAYERS }, (_, index) => {
      const color = () => paint(this.#picture.layers[MOST_LAYERS - 1 - index]?.color ?? "var(--line)");
      return { fill: color, width: 0, points: { show: false } };
    });
    return {
      padding: [0.6 * this.#rem, this.#rem, 0, 0],
      legend: { show: false },
      drawOrder: /** @type {import("uplot").DrawOrderKey[]} */ (["series", "axes"]),
      cursor: {
        y: false,
        points: { show: false },
        drag: { x: !!this.#handlers.zoom, y: false, setScale: false, dist: NEAR_PIXELS },
        sync: { key: "time" },
      },
      scales: {
        y: {
          range: (_, _least, most) => [
            0,
            1.12 * Math.max(most ?? 0, this.#limit() ?? 0, ...this.#baselines().map((it) => it ?? 0), 10),
          ],
        },
      },
      series: [{}, ...layers],
      axes: [
        {
          ...axis,
          grid: { show: false },
          size: 1.9 * this.#rem,
          space: 5.5 * this.#rem,
          incrs: TICK_SECONDS,
          values: timeLabels,
        },
        {
          ...axis,
          grid: line,
          size: AXIS_REMS * this.#rem,
          space: 2.4 * this.#rem,
          values: (_, ticks) => ticks.map((tick) => si(tick).replace(/\.0+\b|(\.\d)0\b/, "$1")),
        },
      ],
      hooks: {
        draw: [(plot) => this.#drawStatuses(plot), (plot) => this.#drawMarks(plot)],
        setCursor: [() => this.#drawTip()],
        setSelect: [(plot) => this.#handleDrag(plot)],
      },
    };
  }

  #baselines() {
    return (this.#unit === "bytes" && this.#picture.baselines) || [];
  }

  #limit() {
    return this.#picture.limit?.[UNITS[this.#unit].limit];
  }

  /** Open steps are faded. Partial ones and gaps are hatched from top to bottom. @param {import("uplot")} plot */
  #drawStatuses(plot) {
    const [{ ctx, bbox }, { from, step, points }] = [plot, this.#picture.span];
    const x = (/** @type {number} */ index) => Math.round(plot.valToPos(from + index * step, "x", true));
    const fills = {
      open: paint("var(--veil)"),
      partial: hatch(ctx, "var(--hatch-partial)"),
      gap: hatch(ctx, "var(--hatch-gap)"),
    };
    points.forEach((point, index) => {
      const status = isLacking(point) ? "partial" : (point?.status ?? "gap");
      if (status === "complete") return;
      const [left, width] = [x(index), Math.max(x(index + 1) - x(index), status === "partial" ? 1 : 0)];
      ctx.fillStyle = fills[status];
      ctx.fillRect(left, bbox.top, width, bbox.height);
      ctx.fillStyle = paint("var(--warn)");
      if (status === "partial") ctx.fillRect(left, bbox.top, width, 0.2 * this.#rem * uPlot.pxRatio);
    });
  }

  /** @param {import("uplot")} plot */
  #drawMarks(plot) {
    const [{ ctx, bbox }, { span, pinned, marks = [], percentile }, limit] = [
      plot,
      this.#picture,
      this.#limit(),
    ];
    const unit = this.#rem * uPlot.pxRatio;
    ctx.save();
    ctx.fillStyle = paint("var(--bad)");
    for (const mark of marks.filter((mark) => mark.to >= span.from)) {
      const [left, right] = [Math.max(mark.from, span.from), mark.to].map((at) =>
        plot.valToPos(at, "x", true),
      );
      const width = Math.max(Math.min(right, bbox.left + bbox.width) - left, unit / 3);
      ctx.fillRect(left, bbox.top, width, unit / 2);
    }
    ctx.fillStyle = paint("var(--text)");
    if (pinned !== undefined && pinned >= span.from) {
      ctx.fillRect(
        plot.valToPos(pinned + span.step / 2, "x", true) - unit / 16,
        bbox.top,
        unit / 8,
        bbox.height,
      );
    }
    const { scale, symbol } = UNITS[this.#unit];
    /** @type {[string, number | null | undefined, CanvasTextAlign][]} */
    const lines = [
      [this.#picture.limitName ?? "limit", limit, "left"],
      ["95th percentile", percentile && percentile[this.#unit] * scale, "right"],
    ];
    for (const [label, value, textAlign] of lines) {
      if (!value) continue;
      const [y, right] = [Math.round(plot.valToPos(value, "y", true)), bbox.left + bbox.width - unit / 2];
      for (let x = bbox.left; x < right; x += 0.8 * unit) ctx.fillRect(x, y, unit / 2, unit / 10);
      Object.assign(ctx, { textAlign, textBaseline: "bottom" });
      ctx.fillText(
        `${label} ${si(value, symbol)}`,
        textAlign === "left" ? bbox.left + unit / 3 : right,
        y - unit / 8,
      );
    }
    const baselines = this.#baselines();
    baselines.forEach((bps, index) => {
      if (bps === undefined) return;
      const [left, right] = [index, index + 1].map((at) =>
        plot.valToPos(span.from + at * span.step, "x", true),
      );
      const y = Math.round(plot.valToPos(bps, "y", true));
      ctx.fillRect(left, y - unit / 8, right - left, unit / 8);
      if (index !== baselines.findIndex((it) => it !== undefined)) return;
      const latest = baselines.findLast((it) => it !== undefined);
      Object.assign(ctx, { textAlign: "left", textBaseline: "bottom" });
      ctx.fillText(`baseline, last ${si(latest, symbol)}`, bbox.left + unit / 3, y - unit / 4);
    });
    ctx.restore();
  }

  /** The index of the step under the pointer, or -1. */
  #hovered() {
    const [left, { from, step }] = [this.#plot?.cursor.left ?? -1, this.#picture.span];
    return this.#plot && left >= 0 ? Math.floor((this.#plot.posToVal(left, "x") - from) / step) : -1;
  }

  /** The attacks at the pointer's time. */
  #hoveredMarks() {
    const [plot, left] = [this.#plot, this.#plot?.cursor.left ?? -1];
    if (!plot || left < 0) return [];
    const [from, to] = [-NEAR_PIXELS, NEAR_PIXELS].map((offset) => plot.posToVal(left + offset, "x"));
    return (this.#picture.marks ?? []).filter((mark) => mark.from <= to && mark.to >= from);
  }

  #handleClick() {
    const [{ from, step, points }, [mark]] = [this.#picture.span, this.#hoveredMarks()];
    if (mark && (this.#plot?.cursor.top ?? Infinity) < this.#rem) location.hash = mark.href;
    else if (points[this.#hovered()]) this.#handlers.pick?.(from + step * this.#hovered(), step);
  }

  /** @param {import("uplot")} plot */
  #handleDrag(plot) {
    const { left, width } = plot.select;
    if (width < NEAR_PIXELS) return;
    const [from, to] = [left, left + width].map((at) => plot.posToVal(at, "x"));
    plot.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
    this.#handlers.zoom?.(Math.floor(from), Math.ceil(to));
  }

  #drawTip() {
    const [index, { span, layers }] = [this.#hovered(), this.#picture];
    this.#tip.hidden = index < 0 || !this.#box.matches(":hover");
    if (this.#tip.hidden) return;
    const [point, marks] = [span.points[index], this.#hoveredMarks()];
    const seconds = point?.seconds ?? span.step;
    /** @param {Layer} layer */
    const line = ({ label, color, volumes }) =>
      h(
        ".line",
        null,
        swatch(color),
        h("span", null, label),
        volumes[index] ? bounded(rate(volumes[index], this.#unit, seconds), mayGrow(point)) : UNKNOWN,
      );
    patch(
      this.#tip,
      h(
        ".line",
        null,
        h("strong", null, period(span.from + index * span.step, span.step)),
        h("span"),
        h(
          "strong",
          null,
          bounded(rate(point?.count, this.#unit, seconds), mayGrow(point), point?.exact === false),
        ),
      ),
      point && layers.toReversed().map(line),
      explain(point).map((words) => h(isLacking(point) ? ".warn" : ".muted", null, words)),
      marks
        .slice(0, MOST_MARKS_IN_TIP)
        .map(({ label, peak }) => h(".bad", null, `${label}, peak ${rate(peak, this.#unit)}`)),
      marks.length > MOST_MARKS_IN_TIP && h(".bad", null, `and ${marks.length - MOST_MARKS_IN_TIP} more`),
      marks.length > 0 && h(".muted", null, "Click a red mark to open its attack."),
    );
    this.#tip.classList.toggle("left", index > span.points.length / 2);
  }
}

/** @type {import("uplot").Axis.Values} */
const timeLabels = (_plot, ticks, _axis, _space, apart) =>
  ticks.map((tick) => {
    const ms = tick * 1000;
    return apart < 60 ? time(ms) : minute(ms) === "00:00" || apart >= 86400 ? day(ms) : minute(ms);
  });

/** @param {CanvasRenderingContext2D} ctx @param {string} color */
function hatch(ctx, color) {
  const side = Math.round((rem() * uPlot.pxRatio) / 2);
  const tile = Object.assign(document.createElement("canvas"), { width: side, height: side });
  const pen = /** @type {CanvasRenderingContext2D} */ (tile.getContext("2d"));
  Object.assign(pen, { strokeStyle: paint(color), lineWidth: side / 6 });
  pen.stroke(new Path2D(`M0 ${side}L${side} 0M-1 1L1 -1M${side - 1} ${side + 1}l2 -2`));
  return /** @type {CanvasPattern} */ (ctx.createPattern(tile, "repeat"));
}
