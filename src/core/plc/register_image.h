#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "core/controller/arena.h"
#include "core/plc/plc_fault.h"
#include "core/plc/register_point.h"

namespace stormmesh {

// A copy of the registers that one sample needs, grouped into as few requests as possible. A request never
// spans a gap, where a PLC may answer with an exception, and never splits a value.
class RegisterImage {
 public:
  struct Range {
    RegisterTable table = RegisterTable::kHolding;
    size_t address = 0;
    std::span<uint16_t> registers;
    bool is_control_block = false;
    bool is_refused = false;  // The PLC answered its last request with an exception.

    size_t get_end() const { return address + registers.size(); }
  };

  RegisterImage(const RegisterLayout& layout, Arena& arena);
  // The most that the constructor takes from its arena.
  static size_t compute_arena_size(const RegisterLayout& layout);

  // The control block has ranges of its own. They are first, so its clock precedes every reading.
  std::span<Range> get_ranges() { return ranges_; }
  // Empty unless one range holds all `count` registers.
  std::span<uint16_t> find_registers(RegisterTable table, size_t address, size_t count);
  std::span<uint16_t> find_registers(const RegisterPoint& point) {
    return find_registers(point.table, point.address, point.get_register_count());
  }
  bool is_refused(const RegisterPoint& point) const;
  // See ModbusClient::needs_delimiters. It may be a whole range, whose response size no other range has.
  std::optional<RequestRange> find_delimiter() const;

 private:
  std::span<Range> ranges_;
  bool is_block_optional_;  // The PLC may lack it.
};

}  // namespace stormmesh
