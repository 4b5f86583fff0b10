! Usage: netcdf_records stream|nofill|fill|verify PATH
! Writes 256 MiB of pseudo-random records as a stream of 8 KiB calls, or as classic netCDF without or
! with fill values, and prints the seconds. `verify` reads such a netCDF file back.
program netcdf_records
  use netcdf
  implicit none
  integer, parameter :: width = 2048, height = 512, record_count = 64
  real, allocatable :: values(:, :), stored(:, :)
  character(len=4096) :: mode, path
  integer :: file_id, dimension_ids(3), variable_id, record, row, previous_mode
  integer(kind=8) :: start_count, end_count, count_rate

  call get_command_argument(1, mode)
  call get_command_argument(2, path)
  allocate(values(width, height), stored(width, height))
  call random_init(repeatable=.true., image_distinct=.false.)
  call random_number(values)
  call system_clock(start_count, count_rate)
  if (mode == "stream") then
    open(newunit=file_id, file=path, access="stream", status="new")
    do record = 1, record_count
      do row = 1, height
        write(file_id) values(:, row)
        flush(file_id)
      end do
    end do
    close(file_id)
  else if (mode == "verify") then
    call check_status(nf90_open(path, nf90_nowrite, file_id))
    do record = 1, record_count
      call check_status(nf90_get_var(file_id, 1, stored, start=[1, 1, record]))
      if (any(stored /= values + record)) error stop "a record has wrong values"
    end do
  else
    call check_status(nf90_create(path, nf90_64bit_offset, file_id))
    if (mode == "nofill") call check_status(nf90_set_fill(file_id, nf90_nofill, previous_mode))
    call check_status(nf90_def_dim(file_id, "x", width, dimension_ids(1)))
    call check_status(nf90_def_dim(file_id, "y", height, dimension_ids(2)))
    call check_status(nf90_def_dim(file_id, "time", nf90_unlimited, dimension_ids(3)))
    call check_status(nf90_def_var(file_id, "field", nf90_float, dimension_ids, variable_id))
    call check_status(nf90_enddef(file_id))
    do record = 1, record_count
      stored = values + record
      call check_status(nf90_put_var(file_id, variable_id, stored, start=[1, 1, record]))
    end do
    call check_status(nf90_close(file_id))
  end if
  call system_clock(end_count)
  print "(f0.4)", real(end_count - start_count) / count_rate

contains

  subroutine check_status(status)
    integer, intent(in) :: status
    if (status /= nf90_noerr) error stop trim(nf90_strerror(status))
  end subroutine

end program
