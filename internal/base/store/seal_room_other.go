//go:build !linux

package store

import "os"

func reserveRoom(*os.File) {}
