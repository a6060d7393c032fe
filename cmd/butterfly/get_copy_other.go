//go:build !linux

package main

import "os"

func beginWriteback(*os.File) {}
