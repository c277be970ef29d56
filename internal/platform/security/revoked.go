package security

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/twinsurge/twinsurge/internal/platform/textfile"
)

// tokenID matches what rand.Text gives, in either case.
var tokenID = regexp.MustCompile(`[A-Za-z2-7]{26}`)

// reloadRevoked obeys every ID that it can find, also in a file with a mistake. Such a file ends no revocation.
func (c *Credentials) reloadRevoked() error {
	revoked, err := readRevoked(filepath.Join(c.dir, revokedFile))
	if old := c.revoked.Load(); err != nil && old != nil {
		maps.Copy(revoked, *old)
	}
	c.revoked.Store(&revoked)
	return err
}

func readRevoked(path string) (map[string]bool, error) {
	revoked := map[string]bool{}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return revoked, nil
	} else if err != nil {
		return revoked, err
	}
	defer file.Close()
	text, err := io.ReadAll(textfile.Decode(file))
	// Appending on Windows adds a mark, or UTF-16, in the middle of a file.
	lines := strings.Split(strings.NewReplacer("\ufeff", " ", "\x00", "").Replace(string(text)), "\n")
	for i, line := range lines {
		inNote := false // an ID is obeyed even there
		for word := range strings.FieldsSeq(line) {
			inNote = inNote || word[0] == '#'
			ids := tokenID.FindAllString(word, -1)
			for _, id := range ids {
				revoked[strings.ToUpper(id)] = true
			}
			if err == nil && !inNote && (len(ids) != 1 || ids[0] != word) { // the word isn't quoted, as it may be a whole token
				err = fmt.Errorf("%s, line %d: a word is not a token's ID, which is 26 letters and digits with nothing around them; a note starts with #", path, i+1)
			}
		}
	}
	return revoked, err
}
