// Registers Prometheus metrics whose names share a prefix. Its users link prometheus-cpp::core.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <string>

namespace leasefs {

struct MetricFactory {
  // Appends "_total" to `name`.
  prometheus::Counter& add_counter(prometheus::Registry& registry, const std::string& name,
                                   const std::string& help) const {
    return add_counter_family(registry, name, help).Add({});
  }
  prometheus::Family<prometheus::Counter>& add_counter_family(prometheus::Registry& registry,
                                                              const std::string& name,
                                                              const std::string& help) const {
    return prometheus::BuildCounter().Name(prefix + name + "_total").Help(help).Register(registry);
  }
  prometheus::Gauge& add_gauge(prometheus::Registry& registry, const std::string& name,
                               const std::string& help) const {
    return add_gauge_family(registry, name, help).Add({});
  }
  prometheus::Family<prometheus::Gauge>& add_gauge_family(prometheus::Registry& registry,
                                                          const std::string& name,
                                                          const std::string& help) const {
    return prometheus::BuildGauge().Name(prefix + name).Help(help).Register(registry);
  }
  prometheus::Family<prometheus::Histogram>& add_histogram_family(prometheus::Registry& registry,
                                                                  const std::string& name,
                                                                  const std::string& help) const {
    return prometheus::BuildHistogram().Name(prefix + name).Help(help).Register(registry);
  }

  const char* prefix;
};

}  // namespace leasefs
