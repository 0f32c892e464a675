package admin

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var certificateEnd = prometheus.NewDesc("quorate_certificate_expiry_time_seconds", "When the operator's own certificate expires.", []string{"listener"}, nil)

// CertificateEnds is a collector for [Handler]. It returns when each listener's certificate expires.
type CertificateEnds func() map[string]time.Time

// Describe implements [prometheus.Collector].
func (CertificateEnds) Describe(out chan<- *prometheus.Desc) { out <- certificateEnd }

// Collect implements [prometheus.Collector].
func (ends CertificateEnds) Collect(out chan<- prometheus.Metric) {
	for listener, end := range ends() {
		out <- prometheus.MustNewConstMetric(certificateEnd, prometheus.GaugeValue, float64(end.Unix()), listener)
	}
}
