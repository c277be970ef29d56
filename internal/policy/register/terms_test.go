package register

import (
	"slices"
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

func TestACapForALostProductMatchesNoCellAndIsNamed(t *testing.T) {
	r := (*Register)(nil).Apply(&pb.Records{Caps: []*apiv1.Cap{{Id: CapID(1), Max: 1, Product: "xl", CommitMs: 1}, {Id: CapID(2), Max: 2, CommitMs: 1}}})
	book, err := r.bookBy(2, &rule.Cluster{Resolution: 9, Price: rule.Default()}, compileOrFail)
	if err != nil {
		t.Fatal(err)
	}
	if terms := book.For(0x892a100d2c3ffff); terms.Cap != 2 || !slices.Equal(book.LostProducts, []string{"xl"}) {
		t.Errorf("cap %d holds the cell, and the lost products are %v", terms.Cap, book.LostProducts)
	}
}
