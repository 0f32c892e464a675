package gateway

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"quorate/internal/base/openfiles"
	"quorate/internal/base/truth"
)

// Metrics have a port of their own, so that Prometheus needs no token that can spend, and a proxy before the gateway
// doesn't publish them. They have no amount, address or id.

const (
	metricsPrefix = "quorate_gateway_"
	maxScrapers   = 8 // connections, which come out of the files that calls leave spare
)

// meters count the back end's calls.
type meters struct {
	calls   *prometheus.CounterVec
	seconds *prometheus.HistogramVec
	open    prometheus.Gauge
}

func newMeters() meters {
	return meters{
		prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: metricsPrefix + "calls_total", Help: "Calls with the token that have been answered, by HTTP status.",
		}, []string{"route", "code"}),
		prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: metricsPrefix + "call_seconds", Help: "How long calls took, with any wait that they asked for.", Buckets: prometheus.ExponentialBuckets(0.005, 2, 14),
		}, []string{"route"}),
		prometheus.NewGauge(prometheus.GaugeOpts{Name: metricsPrefix + "calls_in_progress", Help: "Calls that have yet to be answered, and open streams."}),
	}
}

func (m meters) measure(rt route, next http.HandlerFunc) http.HandlerFunc {
	label := prometheus.Labels{"route": rt.method + " " + rt.path}
	timed := promhttp.InstrumentHandlerDuration(m.seconds.MustCurryWith(label), promhttp.InstrumentHandlerInFlight(m.open, next))
	return promhttp.InstrumentHandlerCounter(m.calls.MustCurryWith(label), timed)
}

func (s *server) serveMetrics(ctx context.Context) error {
	registry := prometheus.NewRegistry()
	registry.MustRegister(s.meters.calls, s.meters.seconds, s.meters.open, unchecked(s.collect),
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	web := &http.Server{Handler: mux, ReadHeaderTimeout: transferTimeout, WriteTimeout: transferTimeout}
	openfiles.Watch(web)
	context.AfterFunc(ctx, func() { _ = web.Close() })
	if err := openfiles.Serve(web, openfiles.Listen(s.Metrics, openfiles.Room{Strangers: maxScrapers}, cmp.Or(s.Log, slog.Default()))); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// collect gives what a call of health would.
func (s *server) collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricsPrefix+name, help, nil, nil), prometheus.GaugeValue, value)
	}
	ctx, cancel := context.WithTimeout(s.running, healthPatience)
	defer cancel()
	b, err := s.Client.Balance(ctx)
	gauge("group_reached", "Whether the group gives checked answers to this gateway's key.", truth.Value(err == nil))
	if err == nil {
		gauge("group_cursor", "The group's latest event.", float64(b.Cursor))
	}
	w := s.Webhook
	if w == nil {
		return
	}
	delivered := w.queues.progress()
	gauge("webhook_cursor", "The back end has taken every event up to this one.", float64(delivered.start()))
	gauge("webhooks_held_up", "Whether the last try to deliver some kind of webhook failed, or their stream stands still.", truth.Value(w.delivery.heldUp() != nil))
	gauge("unlisted_treasuries", "Treasuries whose webhooks wait, because they have dropped the key or the back end rejects them.", float64(len(delivered.unlisted())))
	posts := prometheus.NewDesc(metricsPrefix+"webhook_posts_total", "Tries to post a webhook.", []string{"result"}, nil)
	out <- prometheus.MustNewConstMetric(posts, prometheus.CounterValue, float64(w.delivery.taken.Load()), "taken")
	out <- prometheus.MustNewConstMetric(posts, prometheus.CounterValue, float64(w.delivery.failed.Load()), "failed")
}

// unchecked describes no metric, or the registry would ask the group for them while the gateway starts.
type unchecked func(chan<- prometheus.Metric)

func (unchecked) Describe(chan<- *prometheus.Desc)       {}
func (u unchecked) Collect(out chan<- prometheus.Metric) { u(out) }
