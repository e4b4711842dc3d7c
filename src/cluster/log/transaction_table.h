#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <deque>
#include <optional>
#include <vector>

namespace redoguard {

// The base of a transaction, which is in at most one queue at a time.
struct TransactionNode
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  size_t slot_index = 0;
};

template <typename Transaction>
using TransactionQueue = boost::intrusive::list<Transaction, boost::intrusive::constant_time_size<false>>;

// Owns transactions in reused slots, and keeps one queue for each value of their field `state`.
template <typename Transaction>
class TransactionTable {
 public:
  using State = typename Transaction::State;

  Transaction& add_transaction(State state) {
    if (free_indexes_.empty()) {
      free_indexes_.push_back(slots_.size());
      slots_.emplace_back();
    }
    Transaction& transaction = slots_[free_indexes_.back()].emplace();
    transaction.slot_index = free_indexes_.back();
    free_indexes_.pop_back();
    set_state(transaction, state);
    return transaction;
  }

  void erase_transaction(Transaction& transaction) {
    free_indexes_.push_back(transaction.slot_index);
    slots_[transaction.slot_index].reset();
  }

  // Moves the transaction to the end of the queue of `state`, or to the end of `queue`.
  void set_state(Transaction& transaction, State state) { set_state(transaction, state, get_queue(state)); }
  void set_state(Transaction& transaction, State state, TransactionQueue<Transaction>& queue) {
    transaction.unlink();
    transaction.state = state;
    queue.push_back(transaction);
  }
  void set_state_with_priority(Transaction& transaction, State state) {
    transaction.unlink();
    transaction.state = state;
    get_queue(state).push_front(transaction);
  }

  [[nodiscard]] TransactionQueue<Transaction>& get_queue(State state) {
    return queues_[static_cast<size_t>(state)];
  }
  [[nodiscard]] Transaction* find_first(State state) {
    return get_queue(state).empty() ? nullptr : &get_queue(state).front();
  }
  [[nodiscard]] bool has_transactions(State state) const {
    return !queues_[static_cast<size_t>(state)].empty();
  }
  [[nodiscard]] bool is_empty() const { return free_indexes_.size() == slots_.size(); }

  // `visit` may change and erase transactions.
  void visit_transactions(auto visit) {
    for (size_t index = 0; index < slots_.size() && !is_empty(); ++index) {
      if (slots_[index]) visit(*slots_[index]);
    }
  }

 private:
  std::array<TransactionQueue<Transaction>, static_cast<size_t>(State::kCount)> queues_;
  std::deque<std::optional<Transaction>> slots_;
  std::vector<size_t> free_indexes_;
};

}  // namespace redoguard
