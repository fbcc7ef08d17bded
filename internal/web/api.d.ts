// The parts of the public API (api/openapi.yaml) that the page reads.
declare namespace API {
  interface Session {
    user: string;
    admin: boolean;
    name?: string;
    by_provider?: boolean;
    sign_in?: SignInOffer;
    sign_in_required?: boolean;
  }

  interface TokenList {
    tokens: { id: string; label?: string; expires: string }[];
  }

  interface Consent {
    client: string;
    redirect: string;
    url: string;
  }

  interface SignInOffer {
    provider: string;
    public_url: string;
  }

  interface SignInStart {
    url: string;
    pending: string;
  }

  type SignInRequest = { token: string } | { code: string; state: string; pending: string };

  interface SearchRequest {
    query: string;
    limit?: number;
    max_lines?: number;
    max_locations?: number;
    context?: number;
    timeout_ms?: number;
    cursor?: string;
    snapshot?: string;
  }

  interface Error {
    code: string;
    message: string;
    hint: string;
    suggestion?: string;
    begin_again?: boolean;
  }

  /** What a page of results and an export's closing line both say of how complete they are. */
  interface Coverage {
    partial_reasons: string[];
    oversized_files?: number;
    damaged?: string[];
    damaged_repos?: number;
    withheld?: string[];
    with_history?: number;
    without_history?: number;
    hint?: string;
    suggestion?: string;
    shards: { total: number; missing: number };
    lag: Lag;
    stale?: Lag;
  }

  interface SearchResponse extends Coverage {
    results: Result[];
    suggestion_sure?: boolean;
    suggestion_fallback?: string;
    lacks_source?: boolean;
    commits: Record<string, string>;
    web_urls?: Record<string, string>;
    cursor: string;
    snapshot: string;
    stats: { took_ms: number };
  }

  interface Watch {
    id: string;
    query: string;
    created: string;
    feed: string;
    feed_expires?: string;
  }

  interface Event extends Location {
    id: string;
    lines: Line[];
    more_lines?: boolean;
    web_url?: string;
  }

  interface Events extends Omit<Coverage, "shards"> {
    events: Event[];
    earlier?: boolean;
  }

  interface Tally {
    files: number;
    low?: number;
    high?: number;
  }

  interface Count extends Coverage, Tally {
    exact: boolean;
    groups: (Tally & { name: string })[];
  }

  interface Repo {
    name: string;
    public: boolean;
    fork: boolean;
    archived: boolean;
    topics?: string[];
    damaged?: boolean;
    stale?: boolean;
    indexed_commit: string;
  }

  interface RepoList {
    repos: Repo[];
    cursor: string;
  }

  interface RefList {
    branch?: string;
    refs: { name: string; ref: string }[];
  }

  interface ExportFile extends Location {
    lines: Line[];
    more_lines?: boolean;
    web_url?: string;
  }

  interface ExportDone extends Coverage {
    done: true;
    files: number;
    cursor?: string;
  }

  interface Result {
    /** It is absent with rev:at.time, and so are the lines' numbers. */
    blob?: string;
    language: string;
    locations: Location[];
    lines: Line[];
    lossy?: boolean;
    more_lines?: boolean;
    more_locations?: boolean;
  }

  interface Location {
    repo: string;
    commit: string;
    path: string;
    path_base64?: string;
    date?: string;
    mainline?: boolean;
  }

  interface Line {
    number: number;
    sign?: "+" | "-";
    text: string;
    offset: number;
    truncated?: boolean;
    ranges: [number, number][];
    definition?: boolean;
    before?: string[];
    after?: string[];
  }

  interface Lag {
    repos: number;
    max_seconds: number;
    behind: { repo: string; seconds: number; newer?: boolean }[];
    newer?: number;
  }

  interface Tree {
    commit: string;
    entries: { name: string; name_base64?: string; type: "file" | "folder" }[];
    truncated: boolean;
  }

  interface Symbol {
    name: string;
    kind: string;
    parent: string;
    line: number;
    end_line: number;
  }

  interface Outline {
    symbols: Symbol[];
  }

  interface DefinitionList extends Coverage {
    name: string;
    definitions: (Location & { line: number; text: string })[];
    sure: boolean;
    snapshot: string;
  }

  interface Status {
    version: string;
    log: { leader_version: string };
    shards: {
      total: number; target: number; serving: number; replicated: number; merging: number; largest_bytes: number; advised?: number; without_room?: number; postponed_changes?: number;
      split?: { shards: number; done: number; seconds_left: number; waits_for?: "repair" | "replicas" | "room" | "requests" | "checkpoint" };
    };
    repos: number;
    blobs: number;
    content_bytes: number;
    index_bytes: number;
    pending_pushes: number;
    last_backup?: string;
    backup_stale: boolean;
    backup_follower?: { lag_seconds: number; behind: boolean };
    audit_failing?: boolean;
    outage: boolean;
    repairing: number;
    reindexing: boolean;
    reindex_bytes: number;
    lease?: { host: string; copied_at: string; ttl_seconds: number; seconds_left: number };
    damaged_repos: number;
    damaged?: string[];
    lag: Lag;
    stale?: Lag;
    syncs?: { name: string; source: string; last_report: string; repos: number; stale_repos: number; error?: string; failing: { repo: string; error?: string }[] }[];
    etcd: { address: string; state: string }[];
    needed_hosts: { host: string; reason: string }[];
    machines: { name: string; machine: string; address: string; version: string; up: boolean; draining: boolean; zone?: string; weight: number; shards: number; serving: number; waits_for_room?: { work: string; bytes: number }[] }[];
    zones?: { name: string; processes: number; up: number; serves_alone: number }[];
    slow_queries?: { query: string; took_ms: number; caller: string; work: { total_ms: number; slowest_process: string; slowest_ms: number } }[];
  }
}
