package rows

// A key starts with the letter of its table. The tables are listed here so that no two share a letter, but each belongs
// to the package that its group names, and other packages go through that one. docs/formats/log.md lists the keys and values.

// Owned by package rows. The last three hold the chores that fall due at the snapshot horizon, the membership horizon,
// and the log floor.
const (
	TableHistory             = 'h'
	TableAtHorizon           = 'q'
	TableAtMembershipHorizon = 'E'
	TableAtFloor             = 'Q'
)

// Owned by package state.
const (
	TableMeta   = 'm'
	TableTrail  = 'z'
	TableResult = 'c'
	TableUpdate = 'U'
	TableSpread = '*'
)

// Owned by package lineage.
const (
	TableWriter = 'Y'
)

// Owned by package identity.
const (
	TableToken      = 'k'
	TableUserToken  = 'K'
	TableOwnToken   = 'J'
	TableExpiry     = 'x'
	TableSession    = 'I'
	TableTeam       = 't'
	TableMember     = 'T'
	TableMembership = 'M' // versioned
	TableNamed      = '@' // versioned
	TableReplaced   = '~'
	TableRoster     = 'g'
	TableSweep      = 'v'
	TableUserTeams  = 'u' // only in old formats
	TableDraft      = 'd' // only in old formats
)

// Owned by package readerlists.
const (
	TableList       = 'L'
	TableListByHash = 'l'
	TableListsOf    = 'p'
	TableUnusedList = 'V'
	TableFreeList   = 'F'
)

// Owned by package repos.
const (
	TableRepo       = 'r' // versioned
	TableName       = 'n' // versioned
	TableFormerName = 'f'
	TableOwner      = 'o'
	TableFreeOwner  = 'O'
	TableRef        = 'X' // versioned
	TableRefList    = '=' // versioned
	TableRefTotals  = '+'
	TableFreeRef    = '-'
	TableWithheld   = '!' // versioned
	TableTrailing   = '^' // versioned
	TableArrival    = '}'
)

// Owned by package audiences.
const (
	TableWord     = 'w'
	TablePastWord = 'W'
	TableAudience = 'a' // versioned
	TableListed   = '<' // versioned
	TableTopic    = '#' // versioned
	TableBranch   = 'Z' // versioned
)

// Owned by package pushqueue.
const (
	TablePush = 's'
)

// Owned by package embargo.
const (
	TableEmbargo = 'e'
)

// Owned by package refiling.
const (
	TableRefiling = '>'
)

// Owned by package objects.
const (
	TableHold    = 'H'
	TableGarbage = 'G'
	TableSparse  = 'S'
)

// Owned by package checkpoints.
const (
	TableCheckpoint = 'C'
	TableRenewal    = 'R'
	TableSettled    = 'b'
	TableFiled      = 'B'
	TableReview     = 'j'
)

// Owned by package damage.
const (
	TableDamage = 'D'
	TableKept   = 'A'
)

// Owned by package placement.
const (
	TableNode      = 'N'
	TablePlacement = 'P'
	TableRoom      = '%'
)

// Owned by package syncs.
const (
	TableSync   = 'y'
	TableSyncOf = 'i'
)

// Owned by package watches.
const (
	TableWatch     = '&'
	TableUserWatch = '$'
)
