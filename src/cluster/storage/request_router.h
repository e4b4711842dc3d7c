#pragma once

#include "cluster/storage/files/read_throttle.h"
#include "cluster/storage/integrity/source_guard.h"
#include "common/runtime/rpc.h"
#include "common/runtime/task.h"

namespace redoguard::storage {

// Runs `task` and passes its result to `callback`.
template <typename T>
Task<> forward_result(Task<Result<T>> task, ResultCallback<T> callback) {
  // A parameter would keep the task's buffers until the scope destroys this finished task.
  Task<Result<T>> running_task = std::move(task);
  Result<T> result = co_await running_task;
  callback(std::move(result));
}

// Serves requests on both Service::kStorage and Service::kPageStorage, whichever loop handles them.
class RequestRouter {
 public:
  template <typename Request>
  using Handler = std::function<void(Request, ResultCallback<typename Request::Response>)>;

  RequestRouter(EventLoop& main_loop, EventLoop& page_loop, RpcServer& main_server,
                const SourceGuard& source_guard, ReadThrottle& throttle)
      : main_loop_(main_loop),
        page_loop_(page_loop),
        main_server_(main_server),
        source_guard_(source_guard),
        throttle_(throttle) {}

  // `handler` and its callback run on `handler_loop`. It also serves the SourceRead and BackgroundRead of
  // `Request`.
  template <typename Request>
  void route_request(EventLoop& handler_loop, Handler<Request> handler) {
    register_handler<Request>(main_server_, main_loop_, handler_loop, handler);
    configure_page_server([this, &handler_loop, handler](RpcServer& server) {
      register_handler<Request>(server, page_loop_, handler_loop, handler);
    });
    if constexpr (SourceRequest<Request>) {
      const Handler<Request> background_handler =
          throttle_handler<Request>(bind_handler<Request>(main_loop_, handler_loop, handler));
      route_source_read<Request>(background_handler);
      route_request<BackgroundRead<Request>>(main_loop_, [background_handler](auto read, auto respond) {
        background_handler(std::move(read.request), std::move(respond));
      });
    }
  }
  // `configure` runs on the page loop before that server accepts connections.
  void configure_page_server(std::function<void(RpcServer&)> configure) {
    page_server_steps_.push_back(std::move(configure));
  }
  // Call it after all of the above.
  void start_page_server() {
    page_loop_.post_task([this] {
      page_server_.emplace(page_loop_, Service::kPageStorage);
      for (const auto& configure : page_server_steps_) configure(*page_server_);
    });
  }

 private:
  static constexpr size_t kMaxThrottledReadCount = 4096;

  // 0 for a request that never waits.
  static uint64_t get_throttled_size(const auto& /*request*/) { return 0; }
  static uint64_t get_throttled_size(const VerifyFrames& request) {
    return std::min(request.max_size, kGibibyte);
  }
  static uint64_t get_throttled_size(const ReadSegment& request) {
    return std::min(request.range.end.value - request.range.start.value, kGibibyte);
  }
  // A transaction may be waiting for the repair on the other site.
  static uint64_t get_throttled_size(const ReadPages& request) {
    return request.skips_repair ? 0 : request.page_ids.size() * kPageSize;
  }

  // `handler` and the result are called on the main loop.
  template <typename Request>
  Handler<Request> throttle_handler(const Handler<Request>& handler) {
    using Response = typename Request::Response;
    return [this, handler](Request request, const ResultCallback<Response>& respond) {
      const uint64_t size = get_throttled_size(request);
      if (size == 0) return handler(std::move(request), respond);
      if (throttle_.get_queued_count() >= kMaxThrottledReadCount)
        return respond(
            make_error(ErrorCode::kUnavailable, "too many reads: read_count={}", kMaxThrottledReadCount));
      throttle_.submit_read(size, [this, handler, size, respond, request = std::move(request)] {
        handler(request, [this, size, respond](Result<Response> response) {
          throttle_.finish_read(size);
          respond(std::move(response));
        });
      });
    };
  }

  // The result is called on `caller_loop`, where its callback runs too.
  template <typename Request>
  static Handler<Request> bind_handler(EventLoop& caller_loop, EventLoop& handler_loop,
                                       const Handler<Request>& handler) {
    using Response = typename Request::Response;
    if (&caller_loop == &handler_loop) return handler;
    return [&caller_loop, &handler_loop, handler](Request request, const ResultCallback<Response>& callback) {
      const auto respond = [&caller_loop, callback](Result<Response> response) {
        caller_loop.post_task(
            [callback, response = std::move(response)]() mutable { callback(std::move(response)); });
      };
      handler_loop.post_task([handler, respond, request = std::move(request)]() mutable {
        handler(std::move(request), respond);
      });
    };
  }

  template <typename Request>
  static void register_handler(RpcServer& server, EventLoop& server_loop, EventLoop& handler_loop,
                               const Handler<Request>& handler) {
    const Handler<Request> bound_handler = bind_handler<Request>(server_loop, handler_loop, handler);
    server.handle_request<Request>([&server, bound_handler](Request request, Responder<Request> responder) {
      bound_handler(std::move(request),
                    [&server, responder](const Result<typename Request::Response>& response) {
                      server.send_response(responder, response);
                    });
    });
  }

  // The main loop records an erasure or deletion before it begins, so the second check sees any that the read
  // saw.
  template <typename Request>
  void route_source_read(const Handler<Request>& handler) {
    using Response = typename Request::Response;
    route_request<SourceRead<Request>>(
        main_loop_, [this, handler](SourceRead<Request> read, const ResultCallback<Response>& respond) {
          const auto check_read = [this, handle = read.handle] {
            return source_guard_.check_read(handle, Request::kType);
          };
          if (const Result<> verdict = check_read(); !verdict)
            return respond(tl::unexpected(verdict.error()));
          handler(std::move(read.request), [check_read, respond](Result<Response> response) {
            respond(check_read().and_then([&] { return std::move(response); }));
          });
        });
  }

  EventLoop& main_loop_;
  EventLoop& page_loop_;
  RpcServer& main_server_;
  const SourceGuard& source_guard_;
  ReadThrottle& throttle_;
  std::vector<std::function<void(RpcServer&)>> page_server_steps_;
  std::optional<RpcServer> page_server_;
};

}  // namespace redoguard::storage
