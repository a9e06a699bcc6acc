#include "core/plc/register_image.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "core/plc/control_block.h"
#include "core/plc/modbus_client.h"

namespace stormmesh {
namespace {

using Range = RegisterImage::Range;

// Calls `visit` with the table, the address and the register count of each value that a sample needs, and
// whether it is in the control block.
void visit_values(const RegisterLayout& layout, const auto& visit) {
  const auto visit_point = [&](const std::optional<RegisterPoint>& point) {
    if (point) {
      visit(point->table, point->address, point->get_register_count(), false);
    }
  };
  const auto visit_control_registers = [&](size_t offset, size_t count) {
    if (const std::optional<uint16_t> address = layout.find_block()) {
      visit(RegisterTable::kHolding, *address + offset, count, true);
    }
  };
  visit_point(layout.level);
  visit_control_registers(0, kFirstStatusOffset);
  for (size_t index = 0; index < layout.actuators.size(); ++index) {
    visit_point(layout.actuators[index].position);
    visit_point(layout.actuators[index].downstream_level);
    visit_control_registers(get_status_offset(index), kStatusRegisterCount);
  }
  for (const std::optional<RegisterPoint>& point : layout.totalisers) {
    visit_point(point);
    if (point && point->fault) {
      visit_point(make_register_point(*point->fault));
    }
    if (point && point->reset_counter) {
      visit_point(make_register_point(*point->reset_counter));
    }
  }
  if (layout.rain_gauge != nullptr) {
    visit_point(layout.rain_gauge->counter);
  }
}

struct ImageSize {
  size_t value_count = 0;
  size_t register_count = 0;
};

ImageSize measure_image(const RegisterLayout& layout) {
  ImageSize size;
  visit_values(layout,
               [&](RegisterTable /*table*/, size_t /*address*/, size_t count, bool /*is_control_block*/) {
                 ++size.value_count;
                 size.register_count += count;
               });
  return size;
}

bool contains(const Range& range, RegisterTable table, size_t address, size_t count) {
  return range.table == table && address >= range.address && address + count <= range.get_end();
}

}  // namespace

size_t RegisterImage::compute_arena_size(const RegisterLayout& layout) {
  const ImageSize size = measure_image(layout);
  return alignof(Range) + size.value_count * sizeof(Range) + size.register_count * sizeof(uint16_t);
}

RegisterImage::RegisterImage(const RegisterLayout& layout, Arena& arena)
    : is_block_optional_(!layout.control_block) {
  const ImageSize size = measure_image(layout);
  const std::span<Range> values = arena.create_array<Range>(size.value_count);
  std::span<uint16_t> free_registers = arena.create_array<uint16_t>(size.register_count);
  // Until the ranges are merged, only the sizes of their spans count.
  auto next_value = values.begin();
  visit_values(layout, [&](RegisterTable table, size_t address, size_t count, bool is_control_block) {
    *next_value++ = {table, address, free_registers.first(count), is_control_block};
  });
  std::ranges::sort(values, {}, [](const Range& value) {
    return std::tuple(!value.is_control_block, value.table, value.address);
  });
  for (const Range value : values) {
    if (!ranges_.empty() && ranges_.back().is_control_block == value.is_control_block &&
        contains(ranges_.back(), value.table, value.address, 0) &&
        value.get_end() - ranges_.back().address <= kMaxReadCount) {
      Range& range = ranges_.back();
      range.registers = free_registers.first(std::max(range.get_end(), value.get_end()) - range.address);
    } else {
      ranges_ = values.first(ranges_.size() + 1);
      ranges_.back() = value;
    }
  }
  for (Range& range : ranges_) {
    range.registers = free_registers.first(range.registers.size());
    free_registers = free_registers.subspan(range.registers.size());
  }
}

// In the order of the chance that a server answers it: the start of a range, a range of readings, a table
// that the map does not use, a range that it has refused.
std::optional<RequestRange> RegisterImage::find_delimiter() const {
  const auto count_ranges = [&](RegisterTable table, size_t register_count) {
    return std::ranges::count_if(ranges_, [&](const Range& range) {
      return range.table == table &&
             count_data_bytes(table, range.registers.size()) == count_data_bytes(table, register_count);
    });
  };
  const auto make_request = [](RegisterTable table, size_t address, size_t count) {
    return RequestRange{table, false, static_cast<uint16_t>(address), static_cast<uint16_t>(count)};
  };
  for (const Range& range : ranges_) {
    if (range.is_control_block && is_block_optional_) {
      continue;
    }
    // Some servers ignore a read of half of a 32-bit value.
    for (size_t count = 2; count < range.registers.size(); count += 2) {
      if (count_ranges(range.table, count) == 0) {
        return make_request(range.table, range.address, count);
      }
    }
  }
  std::optional<RequestRange> refused_range;
  for (const Range& range : ranges_) {
    if (!range.is_control_block && count_ranges(range.table, range.registers.size()) == 1) {
      refused_range = make_request(range.table, range.address, range.registers.size());
      if (!range.is_refused) {
        return refused_range;
      }
    }
  }
  for (const RegisterTable table : std::views::reverse(kTablesByFunctionCode)) {
    if (std::ranges::find(ranges_, table, &Range::table) == ranges_.end()) {
      return make_request(table, ranges_.front().address, 1);
    }
  }
  return refused_range;
}

bool RegisterImage::is_refused(const RegisterPoint& point) const {
  return std::ranges::any_of(ranges_, [&](const Range& range) {
    return range.is_refused && contains(range, point.table, point.address, point.get_register_count());
  });
}

std::span<uint16_t> RegisterImage::find_registers(RegisterTable table, size_t address, size_t count) {
  const auto range = std::ranges::find_if(
      ranges_, [&](const Range& candidate) { return contains(candidate, table, address, count); });
  return range == ranges_.end() ? std::span<uint16_t>()
                                : range->registers.subspan(address - range->address, count);
}

}  // namespace stormmesh
