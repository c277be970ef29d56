package record

import "strings"

// Products are those of a cluster that has any.
var Products = []string{"pool", "xl"}

// A record treats each product as a cell of its own, so every check holds for each.
// The caller splits the name on the way out, and joins it again on the way in.

// Join returns the name in a record of a cell's product.
func Join(cell, product string) string {
	if product == "" {
		return cell
	}
	return cell + "/" + product
}

// Split is the inverse of Join.
func Split(name string) (cell, product string) {
	cell, product, _ = strings.Cut(name, "/")
	return cell, product
}

// Covers reports whether a cap or a rule for that product holds the named cell, if its areas do.
func Covers(product, name string) bool {
	_, own := Split(name)
	return product == "" || product == own || product == "default" && own == ""
}
