package dedupe

const (
	// Resends are nearly always recent, and end a search early. Only searches that read more records than this count toward a directory.
	longSearch = 512
	// Listing a record takes as long as reading listingCost of them from a block, and passing over passedPerRead in a directory as long as reading one.
	listingCost, passedPerRead = 4, 8
	// maxListed bounds the records in all directories. An empty one is as large as emptyDirectory of them.
	maxListed, emptyDirectory = 1 << 20, 160
	maxSearchedPages          = 1 << 14
)

// directories is a cache, for the pages of senders whose seqs come far out of order.
//
// A page gets a directory only once searching it has cost as much as listing it would.
// So however the lookups defeat the cache, they cost at most twice what they would without it.
type directories struct {
	pages    map[Key]*directory
	listed   int         // since pages was last emptied
	searched map[Key]int // the work of long searches, for pages without a directory
}

// directory lists one page's records by the places that they touch.
type directory [256][]Record

// paidFor counts a long search of a page with that many records, and reports whether it is time to list them.
func (ds *directories) paidFor(key Key, work, records int) bool {
	if ds.searched == nil || len(ds.searched) > maxSearchedPages {
		ds.searched = map[Key]int{}
	}
	ds.searched[key] += work
	return ds.searched[key] >= listingCost*records
}

// open gives a page an empty directory.
func (ds *directories) open(key Key) {
	if ds.pages == nil || ds.listed > maxListed {
		ds.pages, ds.listed = map[Key]*directory{}, 0
	}
	ds.pages[key], ds.listed = new(directory), ds.listed+emptyDirectory
	delete(ds.searched, key)
}

// add lists a record, if its page has a directory.
func (ds *directories) add(key Key, r Record) {
	d := ds.pages[key]
	if d == nil {
		return
	}
	for part := int(r.First >> 8); part <= int(r.Last>>8); part++ {
		d[part], ds.listed = append(d[part], r), ds.listed+1
	}
	if ds.listed > 2*maxListed { // directories grow with their pages, though none is opened
		ds.pages = nil
	}
}

func (ds *directories) drop(key Key) { delete(ds.pages, key) }

func (d *directory) overlaps(first, last uint16) (found []Record, work int) {
	for part := int(first >> 8); part <= int(last>>8); part++ {
		for _, r := range d[part] {
			if r.overlaps(first, last) && int(max(r.First, first)>>8) == part { // so that it is found once
				found = append(found, r)
			}
		}
		work += len(d[part])
	}
	return found, work / passedPerRead
}
