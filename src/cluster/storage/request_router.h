#pragma once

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

  RequestRouter(EventLoop& main_loop, EventLoop& page_loop, RpcServer& main_server)
      : main_loop_(main_loop), page_loop_(page_loop), main_server_(main_server) {}

  // `handler` and its callback run on `handler_loop`.
  template <typename Request>
  void route_request(EventLoop& handler_loop, Handler<Request> handler) {
    register_handler<Request>(main_server_, main_loop_, handler_loop, handler);
    configure_page_server([this, &handler_loop, handler](RpcServer& server) {
      register_handler<Request>(server, page_loop_, handler_loop, handler);
    });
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
  template <typename Request>
  static void register_handler(RpcServer& server, EventLoop& server_loop, EventLoop& handler_loop,
                               const Handler<Request>& handler) {
    using Response = Result<typename Request::Response>;
    server.handle_request<Request>([&, handler](Request request, Responder<Request> responder) {
      const auto send_response = [&server, responder](const Response& response) {
        server.send_response(responder, response);
      };
      if (&server_loop == &handler_loop) return handler(std::move(request), send_response);
      const auto respond = [&server_loop, send_response](Response response) {
        server_loop.post_task([send_response, response = std::move(response)] { send_response(response); });
      };
      handler_loop.post_task([handler, respond, request = std::move(request)]() mutable {
        handler(std::move(request), respond);
      });
    });
  }

  EventLoop& main_loop_;
  EventLoop& page_loop_;
  RpcServer& main_server_;
  std::vector<std::function<void(RpcServer&)>> page_server_steps_;
  std::optional<RpcServer> page_server_;
};

}  // namespace redoguard::storage
