package admin

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"

	"quorate/internal/base/room"
	"quorate/internal/base/truth"
)

var (
	diskFree    = prometheus.NewDesc("quorate_disk_free_bytes", "Free space on the fullest disk of the data folder.", nil, nil)
	diskMinFree = prometheus.NewDesc("quorate_disk_min_free_bytes", "With less free space, that disk counts as full.", nil, nil)
	diskLasts   = prometheus.NewDesc("quorate_disk_full_in_seconds", "How long until it is full, at its recent rate.", nil, nil)
	diskLow     = prometheus.NewDesc("quorate_disk_low", "Whether it is full, nearly so, or would be within a week.", nil, nil)
)

// Room is a collector for [Handler]. It returns the latest reading of the data folder.
type Room func() room.Reading

// Describe implements [prometheus.Collector].
func (Room) Describe(out chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{diskFree, diskMinFree, diskLasts, diskLow} {
		out <- d
	}
}

// Collect implements [prometheus.Collector].
func (read Room) Collect(out chan<- prometheus.Metric) {
	r, lasts := read(), math.Inf(1)
	if r.Lasts < room.Forever {
		lasts = r.Lasts.Seconds()
	}
	for d, value := range map[*prometheus.Desc]float64{
		diskFree: float64(r.Free), diskMinFree: float64(r.MinFree), diskLasts: lasts, diskLow: truth.Value(r.Level >= room.Low),
	} {
		out <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, value)
	}
}

// BackupLow returns a collector for [Handler].
func BackupLow(low func() bool) prometheus.Collector {
	opts := prometheus.GaugeOpts{Name: "quorate_backup_disk_low", Help: "Like quorate_disk_low, for a backup folder's disk."}
	return prometheus.NewGaugeFunc(opts, func() float64 { return truth.Value(low()) })
}
