package api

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

// MaxDefinitions is the most that a DefinitionList holds. Nobody chooses among more.
const MaxDefinitions = 20

// DefinitionList is the answer of GET /api/v1/definitions: where the name at one place in a file may be defined.
type DefinitionList struct {
	// Name is empty if there is no name at that place, as in a comment or a string.
	Name string `json:"name"`
	// Definitions has the likeliest first.
	Definitions []Definition `json:"definitions"`
	// Sure says that scopes and imports lead to the first definition and to no other. Otherwise a client should offer the choice.
	Sure bool `json:"sure"`
	// With ReasonLimit, other definitions of the name may exist. A symbol: search lists them all.
	Partial        bool     `json:"partial"`
	PartialReasons []string `json:"partial_reasons"`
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
