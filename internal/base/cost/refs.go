package cost

import "time"

// What the catalog does to resolve ref: terms and groups of repositories. journal/refs-in-the-catalog.md has the calibration.
const (
	// CatalogSeek is finding a range of rows, CatalogStep going on to the next, and CatalogRow reading one repository.
	CatalogSeek = 2 * time.Microsecond
	CatalogRow  = 5 * time.Microsecond
	CatalogStep = 150 * time.Nanosecond
	// CatalogMiss is finding that a range has no row, in a walk through many.
	CatalogMiss = 300 * time.Nanosecond
	// CatalogList is looking at the owner of one reader list.
	CatalogList = 20 * time.Nanosecond
	// WildcardByte is the most that one wildcard of a glob takes for each byte of a name.
	WildcardByte = 8 * time.Nanosecond
	// MostRefsWork is as much as the catalog does for one query. It covers a million repositories, or 100,000 reader lists.
	MostRefsWork = 250 * time.Millisecond
	// BriefRefsWork is as much as it does beside other searches' beginnings. It covers 50,000 repositories, or 9,000 reader lists.
	BriefRefsWork = 20 * time.Millisecond
)
