// The JSON that the page reads. /api/v1/openapi.json describes each field.

type Volume = { packets: number; bytes: number };
type Count = Volume & { records: number };
type Share = Volume & { key: string; label?: string; share?: number };
/** `epoch` is set on one that is from a later second than the rest of its table. */
type Row = Count & { key: string; exact?: boolean; epoch?: number; label?: string; load?: number };
type Rate = { pps: number | null; bps: number | null };
type Status = "open" | "complete" | "partial";
type Missing = { kind: string; name: string; reason: string };

/** A second or a minute. Where nothing is known, status, count and rows are null. */
type Point = {
  baseline_bps?: number;
  epoch: number;
  status: Status | null;
  missing: Missing[];
  count: Count | null;
  rows: Row[] | null;
  /** False if the count may include its neighbours' traffic. */
  exact?: boolean;
  /** For a step of saved minutes, the seconds that its count is of. */
  seconds?: number;
  /** Why there is no count, if no fault is the cause. */
  uncounted?: string;
};
type Usage = {
  minutes: number;
  saved_minutes: number;
  partial_minutes: number;
  last_minute: number;
  total: Count;
  mean: Volume;
  peak: Volume;
  percentile_95: Volume;
  exact: boolean;
};
type SavedMinutes = { points: Point[]; network: string | null; note: string | null; summary: Usage | null };
type WindowReport = {
  epoch: number;
  status: Status;
  missing: Missing[];
  rows: Row[];
  saved?: boolean;
  superseded?: boolean;
};

type Prefix = {
  warnings?: Record<string, string>;
  customer: string;
  prefix: string;
  limits: Record<string, number | null>;
  built_in: string[];
  rate_limit_bps: number | null;
  alert_only: boolean;
  divert: boolean;
  divert_above: Rate | null;
  blackhole: boolean;
  blackhole_above: Rate | null;
  shard: number;
};
type Prefixes = { rows: Prefix[]; more: boolean; matching: number; network: string | null };
type Review = {
  target: string;
  owner: Prefix;
  mitigation: Rule["mitigation"];
  matches_text: string;
  except: string[];
  existing: Rule | null;
  overridden: string[];
  revision: number;
  suppressed_until: number | null;
  hits: {
    now: number | null;
    flood: number | null;
    usual: number | null;
    margin: number | null;
    doubt: string | null;
  } | null;
};
type Explanation = { blocked: boolean; verdict: string; notes: string[] };

type Link = { key: string; label: string; speed_bps: number };
type Relief = {
  link: Link;
  load: number;
  load_after: number;
  rows: { target: string; customer: string; traffic: Volume; error: string | null }[];
};
type WarningAlert = Rule & {
  kind: string;
  warning: {
    link: string | null;
    name: string;
    at: number;
    unit: string;
    measured: number;
    reference: number;
  };
};
type Rule = {
  id: string;
  target: string;
  customer: string;
  incident: string | null;
  only_ordered?: string[];
  mitigation: "filter" | "divert" | "blackhole";
  protocols: string[];
  signatures: string[];
  matches: { protocol: string; rate_limit_bps?: number }[];
  matches_text: string;
  collateral: number | null;
  separable: boolean | null;
  orders: {
    what: string;
    rate_limit_bps: number | null;
    by: string;
    comment?: string;
    expires_at: number | null;
  }[];
  expires_at: number | null;
  revision: number;
  except: string[];
  rate_limit_bps: number | null;
  state: "pending" | "installed" | "withdrawing" | "alert" | "ended";
  lifted: boolean;
  simulated: "all" | "some" | null;
  origin: "automatic" | "cover" | "operator" | "alert";
  reason: string | null;
  level: string | null;
  direction: "inbound" | "outbound";
  top_sources?: Share[];
  dropped_by?: string;
  crossed: Rate | null;
  crossed_limit: string | null;
  measured: Volume | null;
  measured_load: number | null;
  suppressed_until?: number;
  still_dropped?: string[];
  detected_at: number;
  acknowledged_at: number;
  installed_at: number | null;
  ended_at: number | null;
  ended_because: string | null;
  live: null | {
    attack_id: string;
    limit: Rate | null;
    seen: Volume | null;
    seen_complete: boolean;
    dropping: Volume | null;
    dropping_complete: boolean;
    offered: Volume | null;
    offered_at_most: Volume | null;
    load: number | null;
    load_at_most: number | null;
    load_limit_name: string | null;
    load_limit: Rate | null;
    dropped: Volume | null;
    quiet_seconds: number;
    hold_seconds: number | null;
    held: string | null;
    overridden: string[];
    edges_installed: number | null;
    edges_unreachable: number | null;
    edges_total: number | null;
    unconfirmed: boolean;
  };
};
type Edge = {
  coarse: boolean;
  simulated: boolean;
  name: string;
  state: string;
  installed_at: number | null;
  trouble: string | null;
  dropped: Volume | null;
  peak: Volume | null;
};
type Facet =
  | "customers"
  | "kinds"
  | "destinations"
  | "exporters"
  | "interfaces"
  | "source_asns"
  | "source_countries"
  | "source_networks"
  | "source_ports"
  | "destination_ports"
  | "lengths"
  | "tcp_flags";
type Makeup = Record<Facet, Share[]> & {
  described: null | {
    at: number;
    traffic: Volume;
    samples: number;
    margin: number;
    rates_complete: boolean;
    complete: boolean;
    others: Partial<Record<Facet, number>>;
    unknown: Partial<Record<Facet, number>>;
  };
};
type Story = Rule &
  Makeup & {
    span_end: number | null;
    timeline: { at: number; what: string }[];
    edges: Edge[];
    classes: Share[];
    would_still_drop: string[];
  };
type Totals = {
  peak: Volume | null;
  peak_at_most: Volume | null;
  volume: Volume | null;
  volume_at_most: Volume | null;
  dropped: Volume | null;
  dropped_complete: boolean;
  flood_from: number | null;
  flood_seconds: number | null;
  flood_seconds_at_most: number | null;
  complete: boolean;
};
type Attack = Rule & { totals: Totals; answers: { target: string; stopped: string }[] };
type Attacks = { attacks: Attack[]; next: string | null; unheard: string[] };
type AttackRecord = Attack &
  Makeup &
  Pick<Story, "timeline"> & {
    vectors: Share[];
    edges: { name: string; dropped: Volume; peak: Volume }[];
    edges_complete: boolean;
    step: number;
    curve: {
      epoch: number;
      seen: Volume | null;
      dropped: Volume | null;
      dropped_at_most: Volume | null;
      complete: boolean;
    }[];
  };
type Figure = { at_least: Volume; at_most: Volume | null };
type Fate = "blocked" | "simulated" | "unconfirmed" | "under_wider_rule" | "not_blocked" | "outbound";
type Brief = Pick<Attack, "id" | "target" | "customer" | "incident" | "ended_at" | "totals"> & {
  began_at: number;
  outcome: Fate;
  vectors: string[];
  peak: Figure;
  time_to_block_ms: number | null;
  time_to_block_ms_at_most: number | null;
};
type Sum = Record<"attacks" | "going_on" | "not_blocked" | "outbound", number> &
  Record<"peak" | "volume" | "dropped", Figure>;
type Digest = Sum & {
  incidents: number;
  sizes: { key: string; attacks: number; may_be_larger: number }[];
  vectors: { key: string; attacks: number }[];
  time_to_block: { key: string; ms: number; ms_at_most: number | null }[];
};
type Incident = {
  id: string;
  customer: string;
  first_target: string;
  began_at: number;
  ended_at: number | null;
  open: boolean;
};
type Incidents = { incidents: (Incident & { summary: Sum })[]; matching: number; unheard: string[] };
type WholeIncident = Incident & { summary: Digest; attacks: Brief[]; largest: string; unheard: string[] };
type PeriodSummary = {
  from: number;
  to: number;
  recorded_from: number | null;
  has_gaps: boolean;
  summary: Digest;
  days: (Sum & { epoch: number })[];
  customers: (Sum & { customer: string })[];
  largest: Brief[];
  unheard: string[];
};
type Problem = { faults: string[]; consequence: string; hides_traffic: boolean };
type Tally = {
  rules: number;
  pending: number;
  alerts: number;
  dropping: Volume | null;
  dropping_complete: boolean;
  suppressions: number;
  budget: number;
  paused: boolean;
};
type RulePage = {
  tally: Tally;
  page: number;
  pages: number;
  rules: Rule[];
  suppressions: { target: string; until: number }[];
  matching_suppressions: number;
};

type Member = {
  name: string;
  role: string;
  shard: number | null;
  up: boolean;
  ready: boolean;
  since: number | null;
  plan: number | null;
  clock_error_ms: number | null;
  drained_until: number | null;
  detail: null | {
    edge?: "simulated" | "nftables" | "bgp";
    filters?: number;
    trouble?: string | null;
    silent_collectors?: number;
    archive?: { saved_minutes: number; unsaved_minutes: number; failure: string | null };
  };
};
type Exporter = {
  only_collector: boolean;
  address: string;
  name: string | null;
  collector: string;
  state: "warming_up" | "live" | "silent" | "gone";
  formats: string[];
  last_heard_ms_ago: number;
  records_per_second: number;
  sampling_rates: number[];
  clock_error_ms: number | null;
  export_lag_ms: number;
  slack_ms: number;
  loss_known: boolean;
  lost: number;
  warnings: string[];
  faults: string[];
};
type Drain = { target: string; nodes: string[]; until: number; by: string; comment: string };
type Health = {
  drains: Drain[];
  leader: string | null;
  controller: string;
  plan: number | null;
  nodes: Member[];
  exporters: Exporter[];
  unheard: string[];
};
type Pulse = {
  controller: string;
  leader: string | null;
  controllers: [string, string][];
  nodes: number;
  nodes_ready: number;
  exporters: number;
  exporters_live: number;
  plan: number | null;
  alert_only: boolean;
  tally: Tally | null;
  problems: Problem[];
};

type Query = Record<string, string | number | null | undefined>;
type Child = Node | string | number | false | null | undefined | Child[];
type Unit = "packets" | "bytes";

/** One page of the dashboard. */
type View = {
  title: string;
  element: HTMLElement;
  /** What it needs pushed, besides the pulse, and the parameters of those topics. */
  topics: string[];
  query: Query;
  /** Called whenever there is news, and at least once a second. */
  draw(): void;
  close?(): void;
};
