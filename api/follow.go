package api

// The limits of following code.
const (
	// MaxSourceBytes is the largest text that has an outline, or in which a name can be followed.
	MaxSourceBytes = 8 << 20
	// MaxSymbols is the longest outline.
	MaxSymbols = 50_000
	// MaxDefinitions is the most that a DefinitionList holds. Nobody chooses among more.
	MaxDefinitions = 20
	// DefaultClickMS is the default of Click.TimeoutMS. A click may take several searches, one after another.
	DefaultClickMS = 5000
)

// Outline is the answer of GET /api/v1/outline: what one file defines, at its repository's commit at Snapshot.
type Outline struct {
	// Symbols is in the file's order. It is empty for a language that has no symbol: search.
	Symbols  []Symbol `json:"symbols"`
	Language string   `json:"language"`
	Commit   string   `json:"commit"`
	Snapshot string   `json:"snapshot"`
}

// Symbol is a definition in an Outline.
type Symbol struct {
	Name string `json:"name"`
	// Kind is function, type, macro, constant, variable, alias or property.
	Kind string `json:"kind"`
	// Parent is the name of its type, receiver or module, or empty.
	Parent string `json:"parent"`
	// Line holds the name, and EndLine is the definition's last. Both count from 1.
	Line    int `json:"line"`
	EndLine int `json:"end_line"`
}

// Click is the place in a file's text that GET /api/v1/definitions asks about.
type Click struct {
	// Line counts from 1, and Offset counts that line's bytes from 0.
	Line, Offset int
	// Name, such as Main or cli.Main, stands in for Offset: the place is where the line's code first has it. With no Line, it is the file's first.
	Name      string
	TimeoutMS int
}

// Normalize fills in the default, and returns an *Error if a number is out of range.
func (c *Click) Normalize() error {
	if c.Line < 0 || c.Offset < 0 || c.Name == "" && c.Line == 0 || c.Name != "" && c.Offset != 0 {
		return Errorf(CodeInvalidRequest, "Give line, from 1, and either name, or offset, which counts that line's bytes from 0.", "that is not a place in a file")
	}
	return normalize("timeout_ms", &c.TimeoutMS, DefaultClickMS, MaxTimeoutMS, "Leave it out for the default.")
}

// DefinitionList is the answer of GET /api/v1/definitions: where the name at one place in a file may be defined.
type DefinitionList struct {
	// Name is empty if there is no name at that place, as in a comment or a string.
	Name string `json:"name"`
	// Definitions has the likeliest first.
	Definitions []Definition `json:"definitions"`
	// Sure says that scopes and imports lead to the first definition and to no other. Only Go can be sure.
	// Otherwise the first is the best match, and a client should show the others beside it.
	Sure bool `json:"sure"`
	// With ReasonLimit, other definitions of the name may exist. A symbol: search lists them all.
	Partial        bool     `json:"partial"`
	PartialReasons []string `json:"partial_reasons"`
	// These three are as in a SearchResponse.
	Damaged        []string `json:"damaged,omitempty"`
	DamagedRepos   int      `json:"damaged_repos,omitzero"`
	OversizedFiles int      `json:"oversized_files,omitzero"`
	Snapshot       string   `json:"snapshot"`
	Shards         Shards   `json:"shards"`
	Lag            Lag      `json:"lag"`
	Stale          Stale    `json:"stale,omitzero"`
	Stats          Stats    `json:"stats"`
}

// Definition is a line that defines a name.
type Definition struct {
	Location
	// Line counts from 1. Text is that line, or a window of MaxLineBytes around the name.
	Line int    `json:"line"`
	Text string `json:"text"`
}
