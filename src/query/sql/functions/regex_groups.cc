#include "query/sql/functions/regex_groups.h"

#include <absl/container/flat_hash_set.h>

#include "common/base/bytes.h"
#include "query/sql/types/text.h"

namespace redoguard::sql {
namespace {

constexpr size_t kMaxGroupMemorySize = 32 * kMebibyte;  // Of all matchers of one pattern.
constexpr size_t kMinMatcherMemorySize = 64 * kKibibyte;
constexpr size_t kMemorySizePerInstruction = 256;

[[noreturn]] void throw_missing_division() {
  constexpr std::string_view kInternalError = "XX000";
  throw_error(kInternalError, "the groups of a regular expression do not cover its match");
}

size_t find_division(const RegexMatcher& first, const RegexMatcher& rest, std::string_view text, size_t begin,
                     size_t end) {
  std::optional<size_t> middle = first.find_next_end(text, begin, end, std::nullopt);
  while (middle && *middle <= end) {
    const bool is_boundary = *middle == end || !is_continuation_byte(text[*middle]);
    // At a wrong offset `rest` usually fails early, while `first` must read everything before it.
    if (is_boundary && rest.matches_range(text, *middle, end) &&
        (!first.prefers_shortest() || first.matches_range(text, begin, *middle)))
      return *middle;
    middle = first.prefers_shortest() ? *middle + 1 : first.find_next_end(text, begin, end, middle);
  }
  throw_missing_division();
}

// Divides a range that is not empty into at most `max_count` matches of `operand`, and returns the start of
// the last one.
size_t find_last_iteration(const RegexMatcher& operand, size_t max_count, std::string_view text, size_t begin,
                           size_t end) {
  std::vector<size_t> starts{begin};
  // The offsets from which the rest cannot match, with the count of preceding iterations if that is limited.
  absl::flat_hash_set<std::pair<size_t, size_t>> failures;
  const auto make_failure = [&](size_t offset, size_t count) {
    return std::pair(offset, max_count == SIZE_MAX ? 0 : count);
  };
  for (std::optional<size_t> next; !starts.empty();) {
    next = operand.find_next_end(text, starts.back(), end, next);
    if (next == end) return starts.back();
    if (!next) {
      next = starts.back();
      starts.pop_back();
      failures.insert(make_failure(*next, starts.size()));
    } else if (next != starts.back() && starts.size() < max_count &&
               !failures.contains(make_failure(*next, starts.size()))) {
      starts.push_back(*std::exchange(next, std::nullopt));
    }
    check_work_memory((starts.size() + 2 * failures.size()) * sizeof(size_t), "a regular expression");
  }
  throw_missing_division();
}

}  // namespace

class GroupLocator::Planner {
 public:
  Planner(std::string_view text, size_t instruction_count)
      : text_(text),
        matcher_memory_size_(kMinMatcherMemorySize + instruction_count * kMemorySizePerInstruction) {}

  Step plan_operand(const RegexAtom& atom) {
    Step step;
    if (!atom.operand_traits.has_group) return step;
    if (atom.branches.size() == 1) {
      step = plan_atoms(atom.branches.front());
    } else if (std::ranges::any_of(atom.branches, &Planner::has_group)) {
      step.kind = Step::Kind::kAlternatives;
      for (const RegexBranch& branch : atom.branches) {
        step.matchers.push_back(make_matcher(get_text(branch)));
        step.children.push_back(plan_atoms(branch));
      }
    }
    if (atom.group_index == 0) return step;
    Step group{Step::Kind::kGroup, atom.group_index};
    group.children.push_back(std::move(step));
    return group;
  }

 private:
  static bool has_group(std::span<const RegexAtom> atoms) {
    return std::ranges::any_of(atoms, [](const RegexAtom& atom) { return atom.get_traits().has_group; });
  }

  [[nodiscard]] std::string_view get_text(std::span<const RegexAtom> atoms) const {
    return atoms.empty() ? "" : text_.substr(atoms.front().begin, atoms.back().end - atoms.front().begin);
  }

  RegexMatcher make_matcher(std::string_view pattern, RegexPreference preference = RegexPreference::kNone) {
    memory_size_ += matcher_memory_size_;
    if (memory_size_ > kMaxGroupMemorySize)
      throw_error(sqlstate::kProgramLimitExceeded, "the regular expression has too many groups for its size");
    return {pattern, preference, matcher_memory_size_};
  }

  // The caller adds the children.
  Step make_sequence(std::string_view first, RegexPreference preference, std::string_view rest) {
    return {Step::Kind::kSequence, 0, {make_matcher(first, preference), make_matcher(rest)}};
  }

  // Leading atoms without groups and with one preference count as one part.
  Step plan_atoms(std::span<const RegexAtom> atoms) {
    if (!has_group(atoms)) return {};
    if (atoms.size() == 1) return plan_atom(atoms.front());
    RegexTraits traits = atoms.front().get_traits();
    size_t count = 1;
    for (RegexTraits longer = traits; count < atoms.size(); traits = longer, ++count) {
      longer.append_traits(atoms[count].get_traits());
      if (longer.has_group || longer.has_both_preferences) break;
    }
    Step step =
        make_sequence(get_text(atoms.first(count)), traits.preference, get_text(atoms.subspan(count)));
    step.children.push_back(plan_atoms(atoms.first(count)));
    step.children.push_back(plan_atoms(atoms.subspan(count)));
    return step;
  }

  // Only the last iteration sets the groups.
  Step plan_atom(const RegexAtom& atom) {
    if (atom.min_count == 1 && atom.max_count == 1) return plan_operand(atom);
    const std::string operand(text_.substr(atom.begin, atom.operand_end - atom.begin));
    Step step{Step::Kind::kRepetition, atom.max_count.value_or(SIZE_MAX)};
    if (atom.min_count == 0) {
      step.matchers.push_back(make_matcher(operand, atom.operand_traits.preference));
    } else {
      const auto max_count = atom.max_count ? std::optional(*atom.max_count - 1) : std::nullopt;
      step = make_sequence(operand + format_quantifier(atom.min_count - 1, max_count),
                           atom.get_traits().preference, operand);
      step.children.emplace_back();
    }
    step.children.push_back(plan_operand(atom));
    return step;
  }

  std::string_view text_;
  size_t matcher_memory_size_;
  size_t memory_size_ = 0;
};

GroupLocator::GroupLocator(const ParsedRegex& regex, size_t instruction_count)
    : root_(Planner(regex.text, instruction_count).plan_operand(regex.root)) {}

void GroupLocator::locate_groups(std::string_view text, std::span<RegexMatches::Range> groups) const {
  run_step(root_, text, groups[0].offset, groups[0].offset + groups[0].size, groups);
}

void GroupLocator::run_step(const Step& step, std::string_view text, size_t begin, size_t end,
                            std::span<RegexMatches::Range> groups) {
  switch (step.kind) {
    case Step::Kind::kNone:
      return;
    case Step::Kind::kGroup:
      groups[step.number] = {begin, end - begin};
      return run_step(step.children[0], text, begin, end, groups);
    case Step::Kind::kAlternatives:
      for (size_t index = 0; index < step.matchers.size(); ++index) {
        if (step.matchers[index].matches_range(text, begin, end))
          return run_step(step.children[index], text, begin, end, groups);
      }
      throw_missing_division();
    case Step::Kind::kSequence: {
      const size_t middle = find_division(step.matchers[0], step.matchers[1], text, begin, end);
      run_step(step.children[0], text, begin, middle, groups);
      return run_step(step.children[1], text, middle, end, groups);
    }
    case Step::Kind::kRepetition: {
      const RegexMatcher& operand = step.matchers[0];
      if (begin != end) {
        begin = find_last_iteration(operand, step.number, text, begin, end);
      } else if (operand.prefers_shortest() || !operand.matches_range(text, begin, end)) {
        return;
      }
      return run_step(step.children[0], text, begin, end, groups);
    }
  }
}

}  // namespace redoguard::sql
