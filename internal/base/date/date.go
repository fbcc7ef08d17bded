// Package date holds the time at which a file's content last changed, in the four bytes that bundles, trees and runs of locations give it.
package date

import (
	"math"
	"time"
)

// Date counts seconds since 1970 in UTC, and so lasts until 2106. A later Date is greater.
type Date uint32

// Unknown is less than every other Date. Tools that have no time for a commit give it this one too.
const Unknown Date = 0

// Of drops any fraction of a second. A time that no Date stands for is Unknown.
func Of(t time.Time) Date {
	if t.Unix() < 0 || t.Unix() > math.MaxUint32 {
		return Unknown
	}
	return Date(t.Unix())
}

// Time is in UTC. It is the zero time for Unknown.
func (d Date) Time() time.Time {
	if d == Unknown {
		return time.Time{}
	}
	return time.Unix(int64(d), 0).UTC()
}

// Month counts the months since the start of the year 0, in UTC. It is 0 for an Unknown date.
func (d Date) Month() uint32 {
	if d == Unknown {
		return 0
	}
	year, month, _ := d.Time().Date()
	return uint32(year*12 + int(month) - 1)
}
