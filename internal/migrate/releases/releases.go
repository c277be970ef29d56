// Package releases holds data directories that earlier releases wrote, for tests. write.py makes them.
package releases

import (
	"archive/tar"
	"embed"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
)

//go:embed *.tar.zst
var archives embed.FS

// Unpack writes one case's record.json, and data/NODE for each of its nodes, under dir.
func Unpack(name string, disk vfs.FS, dir string) error {
	packed, err := archives.Open(name + ".tar.zst")
	if err != nil {
		return err
	}
	plain, err := zstd.NewReader(packed)
	if err != nil {
		return err
	}
	defer plain.Close()
	for archive := tar.NewReader(plain); ; {
		header, err := archive.Next()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		if header.Typeflag == tar.TypeReg {
			if err := write(disk, disk.PathJoin(dir, header.Name), archive); err != nil {
				return err
			}
		}
	}
}

func write(disk vfs.FS, path string, content io.Reader) error {
	if err := disk.MkdirAll(disk.PathDir(path), 0o755); err != nil {
		return err
	}
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close())
}
