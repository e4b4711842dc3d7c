#include "commands/dev/proxy_process.h"

#include <spdlog/spdlog.h>

#include "commands/dev/cluster_layout.h"
#include "commands/dev/link_proxy.h"
#include "commands/dev/socket_owner.h"
#include "commands/server/signal_waiter.h"

namespace redoguard {
namespace {

// At most one for each pair of sites.
uint32_t choose_thread_count() { return std::clamp(measure_machine().core_count / 6, 1U, 3U); }

// All members dial the same peer URL, so only the owner of the socket tells them apart.
std::string identify_etcd_member(const DevCluster& cluster, const asio::ip::tcp::endpoint& client,
                                 const asio::ip::tcp::endpoint& server) {
  const auto socket_name = find_socket_name(client, server);
  if (!socket_name) {
    spdlog::warn("refusing an etcd peer: its socket with port={} is closed, or the kernel lacks tcp_diag",
                 client.port());
    return {};
  }
  // Nearly all connections are etcd's own. The others are those of its monitor process.
  for (const auto owns_socket : {has_open_file, has_open_file_in_group}) {
    for (const ClusterProcess* entry : cluster.list_processes()) {
      if (!entry->name.ends_with(".etcd")) continue;
      if (const auto pid = entry->process.find_pid(); pid && owns_socket(*pid, *socket_name))
        return entry->name;
    }
  }
  return {};
}

std::vector<ProxyRoute> list_routes(const DevCluster& cluster) {
  const Config& config = cluster.get_config();
  std::vector<ProxyRoute> routes;
  for (const RouteConfig& route : config.routes) {
    // Storage and the etcd launcher share the route of their site, so both count as the etcd member.
    std::string source = route.from.find('.') == std::string::npos ? route.from + ".etcd" : route.from;
    const auto add_route = [&](const std::string& target, const std::string& host, uint16_t port) {
      routes.push_back({{route.host, port}, {host, port}, target, [source](const auto&) { return source; }});
    };
    const EtcdMemberConfig& member = *config.find_etcd_member(route.to).value();
    for (const uint16_t port : {member.client_port, member.peer_port})
      add_route(route.to + ".etcd", member.host, port);
    const auto site = config.find_site(route.to);
    if (!site) continue;
    add_route(route.to + ".storage", (*site)->storage.host, (*site)->storage.port);
    uint32_t id = 0;
    for (const InstanceConfig& instance : (*site)->instances) {
      add_route(format_process_name({route.to, InstanceId{++id}}), instance.host, instance.port);
    }
  }
  for (const EtcdMemberConfig& member : config.etcd_members) {
    const asio::ip::tcp::endpoint server(asio::ip::make_address(member.peer_host), member.peer_port);
    routes.push_back(
        {{member.peer_host, member.peer_port},
         {member.host, member.peer_port},
         member.name + ".etcd",
         [&cluster, server](const auto& client) { return identify_etcd_member(cluster, client, server); }});
  }
  return routes;
}

}  // namespace

Result<> run_cluster_proxy(const DevCluster& cluster) {
  const SignalWaiter signals({SIGTERM, SIGINT, SIGHUP});
  const ClusterDirectory& directory = cluster.get_directory();
  auto table = load_state_file<LinkTable>(directory.links_file);
  if (!table) return tl::unexpected(table.error());
  const auto core_plan = load_state_file<CorePlan>(directory.core_plan_file);
  if (!core_plan) return tl::unexpected(core_plan.error());
  const DedicatedCores cores = core_plan->get_dedicated_cores("proxy");
  if (auto result = dedicate_cores(cores); !result) return result;
  const auto proxy = LinkProxy::start_proxy(list_routes(cluster), *table,
                                            cores.empty() ? choose_thread_count() : cores.size());
  if (!proxy) return tl::unexpected(proxy.error());
  while (true) {
    store_state_file(directory.applied_links_file, encode_value(table->version));
    if (signals.wait_for_signal() != SIGHUP) return {};
    table = load_state_file<LinkTable>(directory.links_file);
    if (!table) return tl::unexpected(table.error());
    (*proxy)->update_links(*table);
    spdlog::info("applied links: version={}", table->version);
  }
}

Result<> run_single_proxy(const Endpoint& listen_endpoint, const Endpoint& target_endpoint,
                          Duration round_trip) {
  const SignalWaiter signals({SIGTERM, SIGINT});
  const LinkCondition condition{.delay = round_trip / 2};
  const LinkTable table{
      .defaults = {{"client", "server", true, condition}, {"server", "client", true, condition}}};
  const ProxyRoute route{listen_endpoint, target_endpoint, "server", [](const auto&) { return "client"; }};
  return LinkProxy::start_proxy({route}, table, 1).map([&](const auto&) { signals.wait_for_signal(); });
}

}  // namespace redoguard
